{# dbt's own materialization builds snapshots. Without a staging table, each run is one MERGE. #}

{% macro build_snapshot_staging_table(strategy, sql, target_relation) %}
  {% set changes = snapshot_staging_table(strategy, sql, target_relation) %}
  {# A deletion is stamped with the time of the run. If `updated_at` is a date, the table takes only that time's day. #}
  {% if strategy.hard_deletes in ['invalidate', 'new_record'] %}
    {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
    {% set stamps = [names.dbt_valid_from, names.dbt_valid_to, names.dbt_updated_at] | map('lower') | list %}
    {% set casts = [] %}
    {% for column in adapter.get_columns_in_relation(target_relation) if column.name in stamps and column.dtype == 'date' %}
      {% do casts.append('cast(' ~ column.quoted ~ ' as date) as ' ~ column.quoted) %}
    {% endfor %}
    {% if casts %}
      {% set changes = 'select * replace (' ~ casts | join(', ') ~ ') from ' ~ adapter.subquery(changes) %}
    {% endif %}
  {% endif %}
  {{ return(reweave_subquery(changes)) }}
{% endmacro %}

{% macro reweave__snapshot_get_time() -%}
  cast(now() as timestamp)
{%- endmacro %}

{% macro reweave__snapshot_string_as_time(timestamp) -%}
  cast('{{ timestamp }}' as timestamp)
{%- endmacro %}
