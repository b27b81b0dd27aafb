{# Tables and views are replaced in one commit. Readers never miss them, and they keep their history and grants. #}

{% materialization table, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set existing = reweave_begin() %}
  {% do reweave_replace(existing, relation, sql) %}
  {{ return(reweave_finish(existing, relation)) }}
{% endmaterialization %}

{% materialization view, adapter='reweave' %}
  {% set relation = this.incorporate(type='view') %}
  {% set existing = reweave_begin() %}
  {% do reweave_replace(existing, relation, sql) %}
  {{ return(reweave_finish(existing, relation)) }}
{% endmaterialization %}

{# Returns what has the model's name now, if anything. #}
{% macro reweave_begin() %}
  {% do run_hooks(pre_hooks, inside_transaction=false) %}
  {% do run_hooks(pre_hooks, inside_transaction=true) %}
  {{ return(load_cached_relation(this)) }}
{% endmacro %}

{% macro reweave_finish(existing, relation) %}
  {% do run_hooks(post_hooks, inside_transaction=true) %}
  {% do apply_grants(relation, config.get('grants'), should_revoke=existing is not none) %}
  {% do persist_docs(relation, model) %}
  {% do adapter.commit() %}
  {% do run_hooks(post_hooks, inside_transaction=false) %}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{# A table cannot replace a view, nor the reverse. Then the old one is dropped only once the new one has been built. #}
{% macro reweave_replace(existing, relation, sql, job_id=none) %}
  {% set changes_kind = existing is not none and existing.type != relation.type %}
  {% set built = make_temp_relation(relation) if changes_kind else relation %}
  {% call statement('main') %}
    {{ get_create_view_as_sql(built, sql) if relation.is_view else get_create_table_as_sql(false, built, sql) }}
    {# A rename is not in the table's history, so there the start of this id stands for it. #}
    {% do adapter.give_next_job_id(job_id ~ '.' ~ invocation_id[:8] if job_id and changes_kind else job_id) %}
  {% endcall %}
  {% if changes_kind %}
    {% do adapter.drop_relation(existing) %}
    {% do adapter.give_next_job_id(job_id) %}
    {% do adapter.rename_relation(built, relation) %}
  {% endif %}
{% endmacro %}

{# There are no temporary tables. A macro that asks for one gets an ordinary table, and must drop it. #}
{% macro reweave__create_table_as(temporary, relation, sql) -%}
  {%- if not temporary and reweave_check_contract(sql) %}{% set sql = get_select_subquery(sql) %}{% endif -%}
  {{ config.get('sql_header') or '' }}
  create or replace table {{ relation.render() }}
  {%- if not temporary and config.get('partition_by') %} partitioned by ({{ reweave_list(config.get('partition_by')) | join(', ') }}){% endif %} as
{{ sql }}
{% endmacro %}

{# Two runs at once must not share one. #}
{% macro reweave__make_temp_relation(base_relation, suffix) %}
  {{ return(default__make_temp_relation(base_relation, suffix ~ '_' ~ invocation_id[:8])) }}
{% endmacro %}

{% macro reweave__create_view_as(relation, sql) -%}
  {%- do reweave_check_contract(sql) -%}
  {{ config.get('sql_header') or '' }}
  create or replace view {{ relation.render() }} as
{{ sql }}
{% endmacro %}

{% macro reweave__rename_relation(from_relation, to_relation) %}
  {% call statement('rename_relation') %}
    alter {{ from_relation.type or 'table' }} {{ from_relation.render() }} rename to {{ to_relation.render() }}
  {% endcall %}
{% endmacro %}

{# Returns whether the model has one. Rendering its constraints warns that they are not supported. #}
{% macro reweave_check_contract(sql) %}
  {% set is_enforced = config.get('contract') and config.get('contract').enforced %}
  {% if is_enforced %}
    {% do get_assert_columns_equivalent(sql) %}
    {% do get_table_columns_and_constraints() %}
  {% endif %}
  {{ return(is_enforced) }}
{% endmacro %}

{% macro reweave_list(one_or_many) %}
  {{ return([one_or_many] if one_or_many and one_or_many is string else one_or_many or []) }}
{% endmacro %}
