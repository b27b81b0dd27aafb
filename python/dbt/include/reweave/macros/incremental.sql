{# Each strategy is one statement that reads the model's query, so it takes effect whole or not at all. #}

{% materialization incremental, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set strategy = config.get('incremental_strategy') or 'default' %}
  {% set strategy_sql = adapter.get_incremental_strategy_macro(context, strategy) %}
  {% if strategy == 'insert_overwrite' and not config.get('partition_by') %}
    {% do exceptions.raise_compiler_error("insert_overwrite needs partition_by. To replace all rows, use materialized='table'") %}
  {% endif %}

  {% set answers = adapter.answers_about(relation) %}
  {% set build = reweave_begin(relation) %}
  {% set existing = build.existing %}
  {# A retry keeps --full-refresh even where it runs only the batches that had failed. #}
  {% set is_partly_built = adapter.is_partly_built(model.unique_id) %}
  {% if model.batch %}{% do reweave_check_batches(existing, is_partly_built) %}{% endif %}

  {# A project's own strategy may read the new rows again after it has changed the table, so they are stored. #}
  {% set is_custom = strategy not in ['default', 'append', 'merge', 'delete+insert', 'insert_overwrite', 'microbatch'] %}
  {% set stored = default__make_temp_relation(relation, '__dbt_tmp_' ~ build.job_id[-8:]) %}
  {% set computed = default__make_temp_relation(stored, '_new') %}

  {% if build.is_done %}
    {% for it in [stored, computed] if load_cached_relation(it) %}{% do adapter.drop_relation(it) %}{% endfor %}
  {% elif existing is none or existing.is_view or should_full_refresh() and not (is_partly_built or build.spares_rows) %}
    {% do reweave_replace(existing, relation, sql, build.job_id) %}
  {% else %}
    {% set query = reweave_under_contract(sql) %}
    {% set on_schema_change = incremental_validate_on_schema_change(config.get('on_schema_change')) %}
    {# A spared model loses no column, since it may take them from its input's values, as a pivot does. #}
    {% set follows_query = on_schema_change == 'sync_all_columns' or should_full_refresh() %}
    {% set on_schema_change = 'append_new_columns' if build.spares_rows and follows_query else on_schema_change %}
    {% set of_columns = 'columns ' ~ build.job_id %}
    {% set reads_synced_table = on_schema_change == 'sync_all_columns' and adapter.may_read(query, relation) %}
    {% do adapter.check_unchanged_by(of_columns) if reads_synced_table and not is_custom %}
    {% set query = adapter.with_typed_nulls(query, existing) if is_custom or on_schema_change != 'ignore' else query %}
    {# So they are before a change of columns: the model may read its own table, or fail. #}
    {% set is_stored = is_custom or reweave_changes_columns(on_schema_change, adapter.subquery(query), existing) %}
    {% set rows = adapter.subquery(query) %}
    {% set phase = 'strategy ' ~ build.job_id if is_custom else none %}
    {# A retry goes on with a strategy's stored rows only if they have the same basis as new ones would. #}
    {% set basis = adapter.basis_of(query, [phase, of_columns]) if is_custom else '' %}
    {% do adapter.check_strategy_not_begun(build.job_id, basis, load_cached_relation(stored)) %}
    {# What the model has learnt from its table must be as it was before any change of columns. #}
    {% set learnt = basis if reads_synced_table and is_custom else answers %}
    {% do adapter.check_unchanged_by(of_columns, learnt, answers != '') if learnt %}
    {% set is_computed = is_stored and not (is_custom and load_cached_relation(stored)) %}
    {% set is_closed = is_stored and adapter.is_closed(existing, config.get('grants')) %}
    {% do reweave_compute(query, computed, existing, is_closed) if is_computed %}
    {% set new_rows = adapter.subquery('select * exclude (dbt_spare) from ' ~ computed ~ ' where dbt_spare is null') %}
    {% if is_custom %}
      {% set typed = adapter.with_empty_texts_typed(computed, existing) if is_computed else computed %}
      {% do run_query(get_create_table_as_sql(true, computed, 'from ' ~ typed)) if typed is not sameas computed %}
      {% if is_closed %}
        {% do adapter.begin_rows_of_strategy(build.job_id, basis) %}
        {% do run_query('create table if not exists ' ~ stored ~ ' (dbt_spare boolean)') if is_computed %}
        {% do adapter.begin_phase(none) %}
        {% do reweave_close(stored) %}
      {% endif %}
      {% do adapter.begin_rows_of_strategy(build.job_id, basis) %}
      {% do run_query(get_create_table_as_sql(true, stored, 'from ' ~ new_rows)) %}
      {% do adapter.begin_phase(none) %}
      {% do adapter.drop_relation(computed) if is_computed %}
      {% set rows = stored %}
    {% elif is_stored %}
      {# A batch removes rows that no new row names, so the engine must see which days its input has. #}
      {% set reads_again = strategy == 'microbatch' and not reads_synced_table %}
      {% set rows = adapter.with_empty_texts_typed(rows if reads_again else new_rows, existing) %}
    {% endif %}

    {% do adapter.begin_phase(of_columns, text=learnt) %}
    {% set columns = process_schema_changes(on_schema_change, rows, existing) or adapter.get_columns_in_relation(existing) %}
    {% do adapter.note_strategy(build.job_id, basis) if is_custom %}
    {% do adapter.begin_phase(phase, text=basis) %}
    {% if build.spares_rows %}
      {% set strategy_sql = get_incremental_append_sql %}
      {% set rows = adapter.subquery('from ' ~ (relation if is_custom or should_full_refresh() else rows) ~ ' limit 0') %}
    {% endif %}
    {% call statement('main') %}
      {{ strategy_sql({
        'target_relation': relation,
        'temp_relation': rows,
        'unique_key': config.get('unique_key'),
        'dest_columns': columns,
        'incremental_predicates': config.get('predicates') or config.get('incremental_predicates'),
      }) }}
      {% do adapter.give_next_job_id(build.job_id) %}
    {% endcall %}
    {% do adapter.begin_phase(none) %}
    {% do adapter.drop_relation(stored) if is_custom or load_cached_relation(stored) %}
    {% do adapter.drop_relation(computed) if is_stored and not is_custom or load_cached_relation(computed) %}
  {% endif %}

  {{ return(reweave_finish(build, relation)) }}
{% endmaterialization %}

{#
  Stores the query's rows in `place`. The engine refuses a failed download only in a write that replaces rows.
  So they replace a stand-in for the model's table, which has its columns' names, and a row if that has any. A spare row is
  added, since the engine may also refuse to leave a table empty, and a model need have no new rows.
#}
{% macro reweave_compute(query, place, table, is_closed) %}
  {% set names = adapter.get_columns_in_relation(table) | join(', null as ', attribute='quoted') %}
  {% do run_query(get_create_table_as_sql(true, place, 'select null as ' ~ names ~ ' from ' ~ table.render() ~ ' limit 1')) %}
  {% do reweave_close(place) if is_closed %}
  {% set rows = 'from ' ~ adapter.subquery(query) ~ ' union all by name select true as dbt_spare' %}
  {% do adapter.execute_or_drop(get_create_table_as_sql(true, place, rows), place) %}
{% endmacro %}

{# Call it before a closed model's rows are stored there. A table's files outlast its DROP. #}
{% macro reweave_close(table) %}
  {% do run_query('revoke select on ' ~ table.render() ~ ' from public') %}
{% endmacro %}

{# dbt plans a retry's batches by its record of the earlier try and by whether there is a table. Those may disagree. #}
{% macro reweave_check_batches(existing, is_partly_built) %}
  {% set first = (model.config.begin | string | replace('-', '') | replace(' ', 'T') ~ 'T00')[:model.batch.id | length] %}
  {% set disagree = (existing is none) if is_partly_built else adapter.has_forgotten_batch(first) %}
  {% if disagree %}
    {% do exceptions.raise_compiler_error(
      'This retry would leave out batches that ' ~ this ~ ' lacks. Use `dbt run --full-refresh --select ' ~ model.name ~ '`'
    ) %}
  {% endif %}
{% endmacro %}

{% macro reweave_changes_columns(on_schema_change, rows, table) %}
  {% if on_schema_change not in ['append_new_columns', 'sync_all_columns'] %}{{ return(false) }}{% endif %}
  {% set changes = check_for_schema_changes(rows, table) %}
  {{ return(changes.schema_changed if on_schema_change == 'sync_all_columns' else changes.source_not_in_target) }}
{% endmacro %}

{# dbt's begins with the header, which has run already. #}
{% macro reweave__get_merge_sql(target, source, unique_key, dest_columns, incremental_predicates=none) %}
  {% do adapter.run_header(config.get('sql_header')) %}
  {% set merge = default__get_merge_sql(target, source, unique_key, dest_columns, incremental_predicates) %}
  {{ return(merge | replace(config.get('sql_header') or '', '', 1)) }}
{% endmacro %}

{% macro reweave__get_incremental_default_sql(arg_dict) %}
  {{ return(get_incremental_merge_sql(arg_dict) if arg_dict.unique_key else get_incremental_append_sql(arg_dict)) }}
{% endmacro %}

{% macro reweave__get_incremental_insert_overwrite_sql(arg_dict) %}
  {% set wanted, found = reweave_list(config.get('partition_by')), reweave_partitioning(arg_dict.target_relation) %}
  {# The engine would replace the table's own, smaller partitions, and so keep rows that the model means to replace. #}
  {% if wanted | length != found | length %}
    {% do exceptions.raise_compiler_error('The table is partitioned by ' ~ found ~ ', not by ' ~ wanted ~ '. Use --full-refresh') %}
  {% endif %}
  insert overwrite {{ arg_dict.target_relation.render() }} partition ({{ wanted | join(', ') }}) by name
  select {{ arg_dict.dest_columns | join(', ', attribute='quoted') }} from {{ arg_dict.temp_relation }}
{% endmacro %}

{% macro reweave__get_incremental_delete_insert_sql(arg_dict) %}
  {% set keys = reweave_list(arg_dict.unique_key) %}
  {{ return(reweave_delete_and_insert(arg_dict, keys, []) if keys else get_incremental_append_sql(arg_dict)) }}
{% endmacro %}

{% macro reweave__get_incremental_microbatch_sql(arg_dict) %}
  {% set time = 'DBT_INTERNAL_DEST.' ~ model.config.event_time %}
  {% set is_in_batch = adapter.time_is_between(time, model.batch.event_time_start, model.batch.event_time_end) %}
  {{ return(reweave_delete_and_insert(arg_dict, [], [is_in_batch])) }}
{% endmacro %}

{#
  Deletes the rows that have one of the new rows' keys and meet the conditions, and inserts the new rows. The source of
  the MERGE holds the new rows, which match nothing, and one marker for each key, which matches the rows to delete. Its
  columns are renamed, so that a bare name in a predicate means the table's column.
#}
{% macro reweave_delete_and_insert(arg_dict, keys, conditions) %}
  {% set columns = arg_dict.dest_columns | map(attribute='quoted') | list %}
  merge into {{ arg_dict.target_relation.render() }} as DBT_INTERNAL_DEST
  using (
    with dbt_rows as {{ 'materialized' if keys }} (select * from {{ arg_dict.temp_relation }})
    select false as dbt_deletes {%- for column in columns %}, {{ column }} as dbt_value_{{ loop.index }}{% endfor %} from dbt_rows
    union all by name
    select distinct true as dbt_deletes {%- for key in keys %}, {{ key }} as dbt_key_{{ loop.index }}{% endfor %} {{ 'from dbt_rows' if keys }}
  ) as DBT_INTERNAL_SOURCE
  on dbt_deletes
    {%- for key in keys %} and ({{ key }}) = dbt_key_{{ loop.index }}{% endfor %}
    {%- for condition in conditions + reweave_list(arg_dict.incremental_predicates) %} and ({{ condition }}){% endfor %}
  when matched then delete
  when not matched and not dbt_deletes then insert ({{ columns | join(', ') }})
    values ({% for column in columns %}dbt_value_{{ loop.index }}{{ ', ' if not loop.last }}{% endfor %})
{% endmacro %}
