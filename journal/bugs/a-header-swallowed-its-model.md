# A header without a semicolon swallowed its model

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as OK, with nothing built.

**Cause.** Header and model were one statement, which began like a declaration, and so was kept for later.

**Fix.** The header runs by itself, and once: before a merge it had run twice. A declaration that ends a text is sent, so the engine parses it.

**Cost.** One small job for such a text.

**Tests.** `test_a_header_without_a_semicolon_does_not_swallow_its_model`, `test_a_header_runs_once_before_a_merge`,
`test_a_declaration_that_swallows_a_statement_is_an_error`.
