{# A contract's columns are compared before a model runs. Its constraints are checked by the statement that writes the rows. #}

{# Returns whether the model has one. #}
{% macro reweave_check_contract(sql) %}
  {% set is_enforced = config.get('contract') and config.get('contract').enforced %}
  {% if is_enforced %}{% do get_assert_columns_equivalent(sql) %}{% endif %}
  {{ return(is_enforced) }}
{% endmacro %}

{# The query, which fails at a row that breaks a constraint. #}
{% macro reweave_under_contract(sql) %}
  {% if not reweave_check_contract(sql) %}{{ return(sql) }}{% endif %}
  {% set cases %}
    {%- for column in model.columns.values() %}
      {%- set name = adapter.quote(column.name) if column.quote else column.name %}
      {{- reweave_when_too_long(name, column.data_type) }}
      {%- for constraint in column.constraints %}{{ reweave_when_broken(constraint, [name]) }}{% endfor %}
    {%- endfor %}
    {%- for constraint in model.constraints %}{{ reweave_when_broken(constraint, constraint.columns or []) }}{% endfor -%}
  {% endset %}
  {{ return(get_select_subquery(reweave_failing(sql, cases))) }}
{% endmacro %}

{# The query, which fails at a row for which one of the `cases` gives a message. SQL has no way to raise an error but a cast. #}
{% macro reweave_failing(sql, cases) %}
  {% set checked %}
    select * exclude (dbt_breach) from (select *, case {{ cases }} end as dbt_breach from {{ adapter.subquery(sql) }})
    where cast(dbt_breach as boolean) is null
  {% endset %}
  {{ return(checked if cases | trim else sql) }}
{% endmacro %}

{# A cast ignores the length of a `varchar(n)`. #}
{% macro reweave_when_too_long(column, type) %}
  {% set sized = modules.re.fullmatch('(?i)(?:var)?char[a-z ]*[(] *([0-9]+) *[)]', (type or '') | trim) %}
  {% if not sized %}{{ return('') }}{% endif %}
  {% set message = 'a value of ' ~ column ~ ' is too long for ' ~ type %}
  {{ return(' when length(' ~ column ~ ') > ' ~ sized.group(1) ~ " then '" ~ escape_single_quotes(message) ~ "'") }}
{% endmacro %}

{% macro reweave_when_broken(constraint, columns) %}
  {% set kind, breaches = constraint.type, [] %}
  {% set is_key = kind in ['unique', 'primary_key'] %}
  {% if kind in ['not_null', 'primary_key'] %}
    {% for column in columns %}{% do breaches.append(column ~ ' is null') %}{% endfor %}
  {% endif %}
  {% if kind == 'check' %}
    {% do breaches.append('not (' ~ constraint.expression ~ ')') %}
  {% elif is_key and columns and config.get('materialized') == 'table' %}
    {% do breaches.append(columns | join(' is not null and ') ~ ' is not null and count(*) over (partition by ' ~ columns | join(', ') ~ ') > 1') %}
  {% elif kind != 'not_null' and constraint.warn_unenforced and constraint.warn_unsupported %}
    {% do exceptions.raise_compiler_error(
      'Reweave cannot enforce a ' ~ kind ~ ' constraint on this model. Use a test, or give it `warn_unenforced: false` to keep it as a note'
    ) %}
  {% endif %}
  {% set message = 'a row breaks the constraint ' ~ kind ~ ' (' ~ (constraint.expression or columns | join(', ')) ~ ')' %}
  {{ return(' when ' ~ breaches | join(' or ') ~ " then '" ~ escape_single_quotes(message) ~ "'" if breaches else '') }}
{% endmacro %}
