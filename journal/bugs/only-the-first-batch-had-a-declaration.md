# Only the first batch had a pre-hook's declaration

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as later batches using a stored function of that name.

**Cause.** Declarations were kept with the connection, which dbt closes after each batch.

**Fix.** They are kept with the model, for the whole command. A retry that passes over the pre-hooks still takes their declarations.

**Cost.** None.

**Tests.** `test_a_declaration_in_a_pre_hook_lasts_for_every_batch`.
