# A model wrote into the source that its hook declared

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as a source whose rows doubled.

**Cause.** In `public`, a declaration hides even the full name of a table.

**Fix.** A statement is refused if a declaration hides the model's own name in it. So is a view model that names itself, which had dropped its source.

**Cost.** The declaration needs another name.

**Tests.** `test_a_model_does_not_write_into_the_source_that_its_hook_declares`, `test_a_view_does_not_replace_the_table_that_it_reads`.
