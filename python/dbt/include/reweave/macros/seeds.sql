{# A seed is sent as a data frame, and replaces its table in one commit. #}

{% materialization seed, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set seed = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=seed) %}
  {% set existing = reweave_begin() %}
  {% if existing is not none and existing.is_view %}
    {% do exceptions.raise_compiler_error("Cannot seed to '" ~ existing.render() ~ "', it is a view") %}
  {% endif %}

  {% set rows %}
    select
    {% for name in seed.column_names -%}
      {%- set type = config.get('column_types', {}).get(name) or adapter.convert_type(seed, loop.index0) -%}
      cast(column{{ loop.index }} as {{ type }}) as {{ adapter.quote_seed_column(name, config.get('quote_columns')) }}{{ ',' if not loop.last }}
    {% endfor %}
    from dbt_seed
  {% endset %}
  {% set sql = get_create_table_as_sql(false, relation, rows) %}
  {% do adapter.add_query(sql, bindings={'dbt_seed': adapter.frame_of_text(seed)}) %}

  {% set code, count = 'CREATE' if should_full_refresh() else 'INSERT', seed.rows | length %}
  {% call noop_statement('main', code ~ ' ' ~ count, code, count) %}{{ sql }}{% endcall %}
  {{ return(reweave_finish(existing, relation)) }}
{% endmaterialization %}
