{# A seed replaces its table in one commit. One that is too long for a script is first gathered in another table. #}

{% materialization seed, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set seed = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=seed) %}
  {% set existing = reweave_begin() %}
  {% if existing is not none and existing.is_view %}
    {% do exceptions.raise_compiler_error("Cannot seed to '" ~ existing.render() ~ "', it is a view") %}
  {% endif %}

  {% set lists = adapter.seed_values(seed) %}
  {% set gathered = make_temp_relation(relation) if lists | length > 1 else none %}
  {% for values in lists if gathered %}
    {% set rows = reweave_seed_rows(seed, values) %}
    {% set sql = get_create_table_as_sql(true, gathered, rows) if loop.first else 'insert into ' ~ gathered.render() ~ rows %}
    {% do adapter.add_query(sql, abridge_sql_log=true) %}
  {% endfor %}
  {% set rows = 'select * from ' ~ gathered.render() if gathered else reweave_seed_rows(seed, lists | join) %}
  {% set sql = get_create_table_as_sql(false, relation, rows) %}
  {% do adapter.add_query(sql, abridge_sql_log=true) %}
  {% if gathered %}{% do adapter.drop_relation(gathered) %}{% endif %}

  {% set code, count = 'CREATE' if should_full_refresh() else 'INSERT', seed.rows | length %}
  {% call noop_statement('main', code ~ ' ' ~ count, code, count) %}{{ sql }}{% endcall %}
  {{ return(reweave_finish(existing, relation)) }}
{% endmaterialization %}

{% macro reweave_seed_rows(seed, values) %}
  select
  {% for name in seed.column_names -%}
    {%- set type = config.get('column_types', {}).get(name) or adapter.convert_type(seed, loop.index0) -%}
    cast({{ 'column' ~ loop.index if values else 'null' }} as {{ type }}) as {{ adapter.quote_seed_column(name, config.get('quote_columns')) }}{{ ',' if not loop.last }}
  {% endfor %}
  {{ 'from (values ' ~ values ~ ')' if values else 'where false' }}
{% endmacro %}
