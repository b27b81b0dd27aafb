{# dbt's cross-database macros, where its defaults do not fit. #}

{% macro reweave__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro reweave__type_float() %}
  {{ return('double') }}
{% endmacro %}

{% macro reweave__safe_cast(field, type) -%}
  try_cast({{ field }} as {{ type }})
{%- endmacro %}

{# The default's CASE would leave a join without a key. #}
{% macro reweave__equals(expr1, expr2) -%}
  (({{ expr1 }}) {{ 'is not distinct from' if adapter.behavior.enable_truthy_nulls_equals_macro.no_warn else '=' }} ({{ expr2 }}))
{%- endmacro %}

{% macro reweave__date(year, month, day) -%}
  make_date({{ year }}, {{ month }}, {{ day }})
{%- endmacro %}

{% macro reweave__dateadd(datepart, interval, from_date_or_timestamp) -%}
  (cast({{ from_date_or_timestamp }} as timestamp) + interval '1 {{ datepart }}' * ({{ interval }}))
{%- endmacro %}

{# dbt counts the Sundays that are reached, and date_diff whole spans of 7 days. #}
{% macro reweave__datediff(first_date, second_date, datepart) -%}
  {%- set first, second = 'cast(' ~ first_date ~ ' as timestamp)', 'cast(' ~ second_date ~ ' as timestamp)' -%}
  {%- if datepart | lower == 'week' -%}
    date_diff('week', date_trunc('week', {{ first }} + interval '1 day'), date_trunc('week', {{ second }} + interval '1 day'))
  {%- elif datepart | lower == 'microsecond' -%}
    (date_diff('minute', {{ first }}, {{ second }}) * 60000000 + date_part('microsecond', {{ second }}) - date_part('microsecond', {{ first }}))
  {%- else -%}
    date_diff('{{ datepart }}', {{ first }}, {{ second }})
  {%- endif -%}
{%- endmacro %}

{% macro reweave__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  {%- if limit_num -%}
    array_to_string(array_slice(array_agg({{ measure }} {{ order_by_clause or '' }}), 1, {{ limit_num }}), {{ delimiter_text }})
  {%- else -%}
    string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or '' }})
  {%- endif -%}
{%- endmacro %}

{% macro reweave__deduplicate(relation, partition_by, order_by) %}
  select * from {{ relation }} qualify row_number() over (partition by {{ partition_by }} order by {{ order_by }}) = 1
{% endmacro %}
