{# A seed is sent as a data frame, and replaces its table in one commit. #}

{% materialization seed, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set seed = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=seed) %}
  {% set build = reweave_begin(relation, reweave_version() ~ adapter.digest_of_seed(seed)) %}
  {% if build.is_done %}{{ return(reweave_finish(build, relation)) }}{% endif %}
  {% if build.existing is not none and build.existing.is_view %}
    {% do exceptions.raise_compiler_error("Cannot seed to '" ~ relation.render() ~ "', it is a view") %}
  {% endif %}

  {% set keeps_types = build.existing is not none and not should_full_refresh() %}
  {% set frame, types = adapter.read_seed(model, seed, adapter.get_columns_in_relation(relation) if keeps_types else []) %}
  {% set rows %}
    select
    {% for name in seed.column_names -%}
      cast(column{{ loop.index }} as {{ types[loop.index0] }}) as {{ adapter.quote_seed_column(name, config.get('quote_columns')) }}{{ ',' if not loop.last }}
    {% endfor %}
    from dbt_seed
  {% endset %}
  {% set cases %}
    {%- for name in seed.column_names %}
      {{- reweave_when_too_long(adapter.quote_seed_column(name, config.get('quote_columns')), types[loop.index0]) }}
    {%- endfor -%}
  {% endset %}
  {% set sql = get_create_table_as_sql(false, relation, reweave_failing(rows, cases)) %}
  {% do adapter.give_next_job_id(build.job_id) %}
  {% do adapter.add_query(sql, bindings={'dbt_seed': frame}) %}

  {% set code, count = 'CREATE' if should_full_refresh() else 'INSERT', seed.rows | length %}
  {% call noop_statement('main', code ~ ' ' ~ count, code, count) %}{{ sql }}{% endcall %}
  {{ return(reweave_finish(build, relation)) }}
{% endmaterialization %}
