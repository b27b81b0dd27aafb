//! Plans a COPY's `replace_where` and its table's CHECK constraints, by the same steps as any query.
//!
//! `replace_where` means what it would after WHERE. A constraint is Spark's SQL, and is translated where ours differs.
//! Only a few forms are accepted: those that can mean nothing else in Spark, and that cost little to evaluate, since the
//! coordinator does that for `replace_where`. Columns are matched in any case, as Delta matches them.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DataFusionError, Result, plan_datafusion_err, plan_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Projection, TryCast, lit};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, AccessExpr, BinaryOperator, Subscript, UnaryOperator, Value, VisitMut};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use regex::Regex;
use reweave_functions::lookalikes::sources::is_confirmation;
use reweave_functions::lookalikes::stored::noted_in;
use reweave_tables::{ConditionKind, Table};

use crate::dialect::constraints::{in_sparks_order, widen_to_doubles};
use crate::fixes::comments::PlainComments;
use crate::plans::{compared_parts, edit_expressions};
use crate::scan::Pinned;
use crate::scope::Scope;
use crate::script::{QueryKind, Script};
use crate::source::Source;
use crate::syntax::{each_expression, fill, has_part, is_call_of, name_of_call, plain_arguments, text_of, unbracketed};
use crate::{edits, optimizer};

const FUNCTIONS: [&str; 8] =
    ["abs", "btrim", "char_length", "character_length", "date_part", "length", "lower", "upper"];
/// The parts of a date that Spark numbers as we do.
const DATE_PARTS: [&str; 8] = ["year", "quarter", "month", "week", "day", "doy", "hour", "minute"];
/// Planning and evaluating an expression recurse as deeply as it nests.
const LONGEST_TEXT: usize = 16 << 10;
/// The name that a constraint's rows have while it is planned.
const ROWS: &str = "./rows";

/// Those of a `replace_where` are named as an edit's, so that it gets the checks of a DELETE's condition.
fn name_of_rows(kind: ConditionKind) -> &'static str {
    if kind == ConditionKind::ReplaceWhere { edits::TARGET } else { ROWS }
}

/// The condition as an expression over `schema`, whose columns it names in lower case. Those with a lookalike's note are checked.
pub fn plan(text: &str, kind: ConditionKind, schema: &Schema, state: &SessionState) -> Result<Expr> {
    let (catalog, script) = (Script::default(), as_query(text, kind, schema)?);
    let columns = || schema.fields().iter().map(|it| (**it).clone().with_name(it.name().to_lowercase()));
    let mut rows =
        Table::without_rows(columns().map(|it| Field::new(it.name(), it.data_type().clone(), true)).collect());
    rows.lookalikes = columns().flat_map(|it| noted_in(&it)).collect();
    let is_checked = !rows.lookalikes.is_empty();
    let tables = Pinned::from([(name_of_rows(kind).to_owned(), Arc::new(rows))]);
    let mut plan = Scope::new(&catalog, &script, state).plan_query(&tables).map_err(without_position)?;
    if kind == ConditionKind::Constraint {
        plan = plan.transform_up(|node| edit_expressions(node, complete_dates)).data()?;
    } else if is_checked && let LogicalPlan::Projection(step) = &plan {
        // As after WHERE, the checks need not tell NULL from false.
        plan = LogicalPlan::Projection(Projection::try_new(
            vec![step.expr[0].clone().unalias().is_true()],
            step.input.clone(),
        )?);
    }

    let typed = optimizer::analyze(plan.clone(), state)?;
    if *typed.schema().field(0).data_type() != DataType::Boolean {
        return plan_err!("it is not a condition");
    }
    check_each(&typed, |part, schema| check_cast(part, schema, kind))?;
    if kind == ConditionKind::Constraint {
        check_each(&typed, |part, schema| check_times(part, schema, text))?;
        check_each(&plan, check_mixed_types)?;
        plan = plan.transform_up(|node| edit_expressions(node, widen_to_doubles)).data()?;
        let columns = plan.inputs()[0].schema().clone();
        let name = plan.schema().field(0).name().clone();
        let in_order =
            |condition: Expr| Ok(Transformed::yes(in_sparks_order(condition.unalias(), &columns)?.alias(&name)));
        plan = plan.map_expressions(in_order).data()?;
    }
    let condition = first_column(&optimizer::optimize(plan, state)?)?;
    if kind == ConditionKind::ReplaceWhere {
        check_constants(&condition, state)?;
    }
    Ok(condition)
}

fn check_each(plan: &LogicalPlan, check: impl Fn(&Expr, &DFSchema) -> Result<()>) -> Result<()> {
    let check_node = |node: &LogicalPlan| {
        node.apply_expressions(|expression| {
            expression.apply(|part| check(part, node.inputs()[0].schema()).map(|()| TreeNodeRecursion::Continue))
        })
    };
    plan.apply(check_node).map(drop)
}

/// The optimizer leaves a constant that fails for the rows to meet, which here would be only once the job has run.
fn check_constants(condition: &Expr, state: &SessionState) -> Result<()> {
    let (schema, one_row) = (DFSchema::empty(), RecordBatchOptions::new().with_row_count(Some(1)));
    let row = RecordBatch::try_new_with_options(schema.inner().clone(), Vec::new(), &one_row)?;
    let check = |part: &Expr| {
        if part.any_column_refs() {
            return Ok(TreeNodeRecursion::Continue);
        }
        state.create_physical_expr(part.clone(), &schema)?.evaluate(&row).map(|_| TreeNodeRecursion::Jump)
    };
    condition.apply(check).map(drop)
}

fn as_query(text: &str, kind: ConditionKind, schema: &Schema) -> Result<Script> {
    if text.len() > LONGEST_TEXT {
        return plan_err!("it is longer than {LONGEST_TEXT} bytes");
    }
    static QUOTED: LazyLock<Regex> = LazyLock::new(|| Regex::new("('[^']*')|`[^`]*`").expect("a valid pattern"));
    if kind == ConditionKind::Constraint && QUOTED.replace_all(text, "$1").contains(['"', '\\']) {
        return plan_err!("Spark reads double quotes and backslashes in its own way");
    }
    // The text is put into a query, so it must be one expression, which cannot close the brackets round it.
    let tokens = Tokenizer::new(&PlainComments, text).tokenize_with_location().map_err(ParserError::from)?;
    let mut parser = Parser::new(&GenericDialect).with_tokens_with_locations(tokens);
    parser.parse_expr()?;
    parser.expect_token(&Token::EOF)?;
    let query = Source::new(format!("SELECT ({text}\n) FROM '{ROWS}'"));
    let mut script = Script::parse(query).map_err(without_position)?;
    // A constraint is stored with its table, and has no mark.
    if kind == ConditionKind::Constraint {
        script.dialect = crate::Dialect::Released;
    }
    let Some(QueryKind::Rows(Statement::Statement(query))) = script.query.as_mut().map(|it| &mut it.kind) else {
        unreachable!("it is a SELECT")
    };
    try_each(query, check_form)?;
    // No script may spell an edit's name for its table.
    let _ = ast::visit_relations_mut(query, |name| {
        *name = ast::Ident::with_quote('\'', name_of_rows(kind)).into();
        ControlFlow::<()>::Continue(())
    });
    if kind == ConditionKind::Constraint {
        try_each(query, translate_from_spark)?;
    }
    each_expression(query, |part| {
        if let ast::Expr::Identifier(name) = part {
            name.value = name.value.to_lowercase();
        }
        if let Some([name, path @ ..]) = path_in(part).as_deref()
            && let Some(column) = schema.fields().iter().find(|it| it.name().to_lowercase() == name.to_lowercase())
            && let Some(width) = kind.width_of(column, path)
        {
            *part = fill(&format!("rpad($1, greatest({width}, length($2)))"), [&mut part.clone(), &mut *part]);
        }
        compare_without_padding(part);
    });
    Ok(script)
}

/// The name of a column, and then those of the fields or keys that are taken of it.
fn path_in(part: &ast::Expr) -> Option<Vec<String>> {
    match part {
        ast::Expr::Identifier(name) => Some(vec![name.value.clone()]),
        ast::Expr::CompoundIdentifier(names) => Some(names.iter().map(|it| it.value.clone()).collect()),
        ast::Expr::CompoundFieldAccess { root, access_chain } => {
            access_chain.iter().try_fold(path_in(unbracketed(root))?, |path, access| {
                let next = match access {
                    AccessExpr::Dot(field) => path_in(field)?,
                    AccessExpr::Subscript(Subscript::Index { index: ast::Expr::Value(key) }) => {
                        vec![key.clone().into_string()?]
                    }
                    AccessExpr::Subscript(_) => return None,
                };
                Some([path, next].concat())
            })
        }
        _ => None,
    }
}

/// Where Spark compares a CHAR(n) with another or with constants, it pads them all to one width.
fn compare_without_padding(part: &mut ast::Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    use ast::Expr::{Between, BinaryOp, Case, InList, IsDistinctFrom, IsNotDistinctFrom};
    let is_padded = |it: &ast::Expr| is_call_of(unbracketed(it), &["rpad"]);
    let takes_padding = |it: &ast::Expr| is_padded(it) || is_constant_text(it);
    let operands: Vec<&mut ast::Expr> = match part {
        BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship, right }
        | IsDistinctFrom(left, right)
        | IsNotDistinctFrom(left, right) => vec![left, right],
        Between { expr, low, high, .. } => vec![expr, low, high],
        InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
        // Each WHEN is a comparison of its own.
        Case { operand, conditions, .. } => {
            let has_char =
                operand.as_deref().is_some_and(is_padded) || conditions.iter().any(|it| is_padded(&it.condition));
            let Some(value) = operand.take_if(|it| has_char && takes_padding(it)) else { return };
            for branch in conditions {
                branch.condition = fill("($1) = ($2)", [&mut *value.clone(), &mut branch.condition]);
                compare_without_padding(&mut branch.condition);
            }
            return;
        }
        _ => return,
    };
    if operands.iter().any(|it| is_padded(it)) && operands.iter().all(|it| takes_padding(it)) {
        operands.into_iter().for_each(|operand| *operand = fill("rtrim($1, ' ')", [&mut *operand]));
    }
}

fn is_constant_text(value: &ast::Expr) -> bool {
    use ast::DataType::{Char, String, Text, Varchar};
    use ast::Expr::{BinaryOp, Case, Cast, CompoundIdentifier, Identifier, Trim};
    let is_text = match unbracketed(value) {
        ast::Expr::Value(constant) => !matches!(constant.value, Value::Number(..) | Value::Boolean(_)),
        BinaryOp { op: BinaryOperator::StringConcat, .. } | Trim { .. } => true,
        Cast { data_type, .. } => matches!(data_type, Char(_) | String(_) | Text | Varchar(_)),
        Case { conditions, .. } => conditions.iter().all(|it| is_constant_text(&it.result)),
        other => is_call_of(other, &["btrim", "lower", "upper"]),
    };
    is_text && !has_part(&mut value.clone(), |it| matches!(it, Identifier(_) | CompoundIdentifier(_)))
}

/// The rest of a message points into a query that the user never wrote.
fn without_position(error: crate::Error) -> DataFusionError {
    plan_datafusion_err!("{}", error.to_string().lines().next().unwrap_or_default())
}

fn try_each(tree: &mut impl VisitMut, step: fn(&mut ast::Expr) -> Result<()>) -> Result<()> {
    let mut outcome = Ok(());
    each_expression(tree, |part| {
        if outcome.is_ok() {
            outcome = step(part);
        }
    });
    outcome
}

fn check_form(part: &mut ast::Expr) -> Result<()> {
    use BinaryOperator::*;
    use ast::Expr::*;
    let is_field = |access: &AccessExpr| match access {
        AccessExpr::Dot(_) => true,
        AccessExpr::Subscript(Subscript::Index { index: Value(key) }) => key.clone().into_string().is_some(),
        AccessExpr::Subscript(_) => false,
    };
    let is_accepted = match &*part {
        Function(call) if !FUNCTIONS.contains(&&*name_of_call(call)) => {
            return plan_err!("it calls {}", name_of_call(call));
        }
        Value(value) if matches!(value.value, ast::Value::Placeholder(_)) => false,
        BinaryOp { op: Divide, .. } => return plan_err!("it divides"),
        // Spark binds `|` less tightly than we do.
        BinaryOp { op, .. } => {
            matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship | And | Or | Plus | Minus | Multiply | Modulo)
                || matches!(op, StringConcat | BitwiseAnd)
        }
        UnaryOp { op, .. } => matches!(op, UnaryOperator::Not | UnaryOperator::Minus | UnaryOperator::Plus),
        Cast { data_type, .. } => !matches!(data_type, ast::DataType::Array(_) | ast::DataType::Struct(..)),
        CompoundFieldAccess { access_chain, .. } => access_chain.iter().all(is_field),
        Identifier(_) | CompoundIdentifier(_) | Value(_) | TypedString(_) | Interval(_) | Nested(_) => true,
        IsNull(_) | IsNotNull(_) | IsTrue(_) | IsNotTrue(_) | IsFalse(_) | IsNotFalse(_) => true,
        IsUnknown(_) | IsNotUnknown(_) | IsDistinctFrom(..) | IsNotDistinctFrom(..) => true,
        InList { .. } | Between { .. } | Like { .. } | ILike { .. } | Case { .. } => true,
        Function(_) | Extract { .. } | Trim { .. } => true,
        _ => false,
    };
    if is_accepted { Ok(()) } else { plan_err!("it uses {part}") }
}

fn translate_from_spark(part: &mut ast::Expr) -> Result<()> {
    use BinaryOperator::{BitwiseAnd, Minus, Modulo, Multiply, Plus};
    use ast::DataType::{Dec, Decimal, Numeric};
    let date_part = match part {
        ast::Expr::Value(value) if let Value::Number(digits, _) = &value.value => {
            // Spark takes 0.7 for a decimal, and only 7E-1 for a double, which then stays one beside a FLOAT.
            let data_type = match digits.split_once('.') {
                _ if digits.contains(['e', 'E']) => "DOUBLE".to_owned(),
                Some((whole, fraction)) => {
                    let precision = whole.trim_start_matches('0').len() + fraction.len();
                    format!("DECIMAL({}, {})", precision.max(1), fraction.len())
                }
                None => return Ok(()),
            };
            *part = fill(&format!("CAST('{digits}' AS {data_type})"), []);
            return Ok(());
        }
        ast::Expr::Value(value) if matches!(&value.value, Value::SingleQuotedString(text) if text.contains('\'')) => {
            return plan_err!("Spark 3 drops the doubled quote in {part}");
        }
        ast::Expr::Cast { data_type: Decimal(size) | Numeric(size) | Dec(size), .. }
            if *size == ast::ExactNumberInfo::None =>
        {
            return plan_err!("a DECIMAL without a size has no fraction in Spark");
        }
        ast::Expr::BinaryOp { left, op: Plus | Minus | Multiply | Modulo | BitwiseAnd, right } => {
            narrow_integers(left);
            narrow_integers(right);
            return Ok(());
        }
        // The sign of a number is part of it.
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !matches!(**expr, ast::Expr::Value(_)) => {
            narrow_integers(expr);
            return Ok(());
        }
        ast::Expr::Trim { trim_characters: Some(_), .. } => return plan_err!("Spark swaps the arguments of {part}"),
        // Spark takes off only plain spaces.
        ast::Expr::Trim { trim_what, .. } => {
            trim_what.get_or_insert_with(|| fill("' '", []).into());
            return Ok(());
        }
        ast::Expr::Extract { field, .. } => field.to_string(),
        ast::Expr::Function(call) => match (&*name_of_call(call), &mut plain_arguments(&mut call.args)[..]) {
            ("date_part", [field, _]) => text_of(field).cloned().unwrap_or_default(),
            ("abs", [number]) => {
                narrow_integers(number);
                return Ok(());
            }
            ("btrim", [text]) => {
                *part = fill("btrim($1, ' ')", [&mut **text]);
                return Ok(());
            }
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    match &*date_part.to_lowercase() {
        // Spark counts from Sunday = 1, and we from Sunday = 0.
        "dow" => *part = fill("($1 + CAST(1 AS INT))", [&mut *part]),
        name if DATE_PARTS.contains(&name) => {}
        _ => return plan_err!("Spark may mean something else by {part}"),
    }
    Ok(())
}

/// Spark takes a whole number for an INT if it fits, so arithmetic with it overflows where that with our BIGINT does not.
fn narrow_integers(operand: &mut ast::Expr) {
    use ast::Expr::{Case, Function, Nested, UnaryOp};
    let is_number = |part: &ast::Expr| matches!(part, ast::Expr::Value(it) if matches!(it.value, Value::Number(..)));
    // The sign is part of the number, since the least INT has no opposite.
    let is_constant = is_number(operand) || matches!(operand, UnaryOp { expr, .. } if is_number(expr));
    if is_constant && let Ok(number) = operand.to_string().parse::<i32>() {
        *operand = fill(&format!("CAST({number} AS INT)"), []);
        return;
    }
    match operand {
        Nested(expr) | UnaryOp { expr, .. } => narrow_integers(expr),
        Case { conditions, else_result, .. } => {
            conditions.iter_mut().map(|it| &mut it.result).chain(else_result.as_deref_mut()).for_each(narrow_integers)
        }
        Function(call) => plain_arguments(&mut call.args).into_iter().for_each(narrow_integers),
        _ => {}
    }
}

/// Where Spark needs a date or a timestamp, it reads `'2027'` and `'2027-01'` as the first day of that year or month.
fn complete_dates(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let has_day = |part: &Expr| matches!(part.get_type(schema), Ok(DataType::Date32 | DataType::Timestamp(..)));
    let complete_beside_dates = |values: Vec<&mut Expr>| {
        if values.iter().any(|value| has_day(value)) {
            values.into_iter().for_each(complete_date);
        }
    };
    complete_beside_dates(compared_parts(part));
    let is_cast_to_day = matches!(part, Expr::Cast(_) | Expr::TryCast(_)) && has_day(part);
    match part {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) if is_cast_to_day => complete_date(expr),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
            complete_beside_dates(results.chain(case.else_expr.as_deref_mut()).collect())
        }
        _ => {}
    }
    Ok(())
}

fn complete_date(value: &mut Expr) {
    static SHORT_DATE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"^([0-9]{4})(?:-([0-9]{1,2}))?$").expect("a valid pattern"));
    if let Expr::Literal(text, _) = &*value
        && let Some(found) = text.try_as_str().flatten().and_then(|text| SHORT_DATE.captures(text))
    {
        *value = lit(format!("{}-{:0>2}-01", &found[1], found.get(2).map_or("1", |month| month.as_str())));
    }
}

/// Refuses the casts, written or implied, that are probably a mistake, or that Spark makes in another way.
fn check_cast(part: &Expr, schema: &DFSchema, kind: ConditionKind) -> Result<()> {
    let (value, to) = match part {
        Expr::Cast(cast) => (&*cast.expr, cast.field.data_type()),
        Expr::TryCast(cast) => (&*cast.expr, cast.field.data_type()),
        _ => return Ok(()),
    };
    let from = value.get_type(schema)?;
    let has_fraction = from.is_floating() || matches!(from, DataType::Decimal128(_, 1..));
    match value {
        Expr::Literal(..) if !from.is_numeric() => Ok(()),
        // A number in quotes, as `hub = '${hub}'` gives, is wrapped in a check before it is cast.
        _ if kind == ConditionKind::ReplaceWhere && from.is_string() && !value.any_column_refs() => Ok(()),
        // It is a number of days that is added to a date.
        _ if from.is_integer() && matches!(to, DataType::Duration(_) | DataType::Interval(_)) => Ok(()),
        // Without quotes, `day >= 2027-01-04` is a subtraction, whose cast to a date would select every day.
        _ if from.is_numeric() != to.is_numeric() => {
            plan_err!("it treats {from} as {to}; put dates and texts in quotes")
        }
        _ if kind == ConditionKind::Constraint && has_fraction && to.is_integer() => {
            plan_err!("Spark cuts off the fraction where it casts {from} to {to}")
        }
        _ if kind == ConditionKind::Constraint && from.is_floating() && to.is_decimal() => {
            plan_err!("Spark rounds in another way where it casts {from} to {to}")
        }
        _ if kind == ConditionKind::Constraint
            && from.is_string()
            && value.any_column_refs()
            && (to.is_temporal() || *to == DataType::Boolean) =>
        {
            plan_err!("Spark takes other texts than we do for a {to}")
        }
        _ => Ok(()),
    }
}

/// Refuses the arithmetic whose result has another type in Spark, and so other digits. It needs the types before any coercion.
fn check_mixed_types(part: &Expr, schema: &DFSchema) -> Result<()> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = part else { return Ok(()) };
    if !op.is_numerical_operators() {
        return Ok(());
    }
    let has_integer = || [left, right].iter().any(|it| it.get_type(schema).is_ok_and(|it| it.is_integer()));
    match part.get_type(schema) {
        Ok(DataType::Float32) if has_integer() => plan_err!("Spark computes a FLOAT and an integer as doubles"),
        Ok(DataType::Decimal128(38, 7..)) => plan_err!("Spark cuts the fraction of a result of over 38 digits"),
        _ => Ok(()),
    }
}

/// Spark spells a timestamp in another way, and cuts text to a date beside one, where we make a timestamp of the date.
fn check_times(part: &Expr, schema: &DFSchema, constraint: &str) -> Result<()> {
    static TIME_IN_TEXT: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i)(timestamp\w*\s*)?'\d+-\d+-\d+[ T]\d").expect("a valid pattern"));
    let (value, to) = match part {
        Expr::Cast(cast) => (&*cast.expr, cast.field.data_type().clone()),
        Expr::TryCast(cast) => (&*cast.expr, cast.field.data_type().clone()),
        // A timestamp is spelled by a function of ours before it is cast.
        Expr::ScalarFunction(call) if let [value] = &call.args[..] => (value, part.get_type(schema)?),
        _ => return Ok(()),
    };
    let has_time_in_text = || TIME_IN_TEXT.captures_iter(constraint).any(|found| found.get(1).is_none());
    match (value.get_type(schema)?, to) {
        (DataType::Timestamp(..), to) if to.is_string() => plan_err!("Spark spells a timestamp in another way"),
        (DataType::Date32, DataType::Timestamp(..)) if has_time_in_text() => {
            plan_err!("Spark drops the time of day from text that it compares with a date")
        }
        _ => Ok(()),
    }
}

/// The plan's first column as one expression. The optimizer may have computed its common parts in earlier projections.
fn first_column(plan: &LogicalPlan) -> Result<Expr> {
    let (mut expression, mut node) = (Expr::Column(plan.schema().columns().remove(0)), plan);
    while let LogicalPlan::Projection(Projection { expr, input, schema, .. }) = node {
        let inline = |part| match part {
            Expr::Column(column) => Ok(Transformed::yes(expr[schema.index_of_column(&column)?].clone())),
            other => Ok(Transformed::no(other)),
        };
        (expression, node) = (expression.transform_up(inline).data()?, input);
    }
    // The condition sees no rows but those that it is asked about.
    if let LogicalPlan::Filter(step) = node
        && split_conjunction(&step.predicate).into_iter().all(is_confirmation)
    {
        node = &step.input;
    }
    let LogicalPlan::TableScan(_) = node else { return plan_err!("it is not a condition on one row") };
    Ok(unnormalize_col(expression.unalias_nested().data))
}
