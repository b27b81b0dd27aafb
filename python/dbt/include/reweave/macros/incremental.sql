{# Each strategy is one statement that reads the model's query, so it takes effect whole or not at all. #}

{% materialization incremental, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set strategy = config.get('incremental_strategy') or 'default' %}
  {% set strategy_sql = adapter.get_incremental_strategy_macro(context, strategy) %}
  {% if strategy == 'insert_overwrite' and not config.get('partition_by') %}
    {% do exceptions.raise_compiler_error("insert_overwrite needs partition_by. To replace all rows, use materialized='table'") %}
  {% endif %}

  {% set job_id = adapter.lasting_job_id(relation, model.batch.id if model.batch else '') %}
  {# The pre-hooks are passed over too, since one may delete the rows that the model is about to write. #}
  {% if adapter.settle_earlier_try(job_id, relation) %}
    {% call noop_statement('main', 'OK, by an earlier try', 'OK') %}{{ sql }}{% endcall %}
    {{ return(reweave_finish(relation, relation)) }}
  {% endif %}
  {% set existing = reweave_begin() %}

  {% if existing is none or existing.is_view or should_full_refresh() %}
    {% do reweave_replace(existing, relation, sql, job_id) %}
  {% else %}
    {# A project's own strategy may read the new rows again after it has changed the table, so they are stored. #}
    {% set is_custom = strategy not in ['default', 'append', 'merge', 'delete+insert', 'insert_overwrite', 'microbatch'] %}
    {% set rows = make_temp_relation(relation) if is_custom else reweave_subquery(sql) %}
    {% if is_custom %}{% do run_query(get_create_table_as_sql(true, rows, sql)) %}{% endif %}

    {% set on_schema_change = incremental_validate_on_schema_change(config.get('on_schema_change')) %}
    {% set columns = process_schema_changes(on_schema_change, rows, existing) or adapter.get_columns_in_relation(existing) %}
    {% call statement('main') %}
      {{ strategy_sql({
        'target_relation': relation,
        'temp_relation': rows,
        'unique_key': config.get('unique_key'),
        'dest_columns': columns,
        'incremental_predicates': config.get('predicates') or config.get('incremental_predicates'),
      }) }}
      {% do adapter.give_next_job_id(job_id) %}
    {% endcall %}
    {% if is_custom %}{% do adapter.drop_relation(rows) %}{% endif %}
  {% endif %}

  {{ return(reweave_finish(existing, relation)) }}
{% endmaterialization %}

{# The session remembers what the header declares, for each statement that the query is put into. #}
{% macro reweave_subquery(sql) %}
  {% if config.get('sql_header') %}{% do run_query(config.get('sql_header')) %}{% endif %}
  {{ return(adapter.subquery(sql)) }}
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
  {{ return(reweave_delete_and_insert(arg_dict, [], [
    time ~ " >= '" ~ model.batch.event_time_start ~ "'",
    time ~ " < '" ~ model.batch.event_time_end ~ "'",
  ])) }}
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
