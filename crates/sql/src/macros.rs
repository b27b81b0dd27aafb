//! `CREATE FUNCTION name(x BIGINT) RETURNS BIGINT RETURN expression` defines a macro.
//!
//! Each call is replaced by the expression before anything else looks at the syntax, with casts to the declared types
//! around the arguments and the result. The expression can use no name but its parameters, and has no subquery. So
//! nothing in it can be confused with a column of the query that calls it.

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_datafusion_err, plan_err};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    CastKind, CreateFunction, CreateFunctionBody, DataType, Expr, Function, FunctionArguments, FunctionReturnType,
    VisitMut, visit_expressions,
};
use itertools::Itertools;

use crate::size::Scale;
use crate::syntax::{each_expression, has_subquery, last_name, name_of_call, normalized, plain_arguments, take};

/// The most parts of expressions that one call may stand for, and that all calls in a statement may add.
const MOST_PARTS_IN_A_CALL: usize = 2_000;
const MOST_PARTS_IN_A_STATEMENT: usize = 100_000;
/// How many macros may be in the middle of calling each other.
const DEEPEST: usize = 32;

#[derive(Debug)]
pub struct Macro {
    pub name: String,
    parameters: Vec<(String, DataType)>,
    /// With the cast to the declared result.
    body: Expr,
    /// How many tables and views its script had declared before it.
    pub position: usize,
}

impl Macro {
    pub fn new(statement: &CreateFunction, position: usize) -> Result<Macro> {
        let usage = || plan_datafusion_err!("write CREATE FUNCTION name(x TYPE, ...) RETURNS TYPE RETURN expression");
        let (Some(CreateFunctionBody::Return(body)), Some(FunctionReturnType::DataType(result))) =
            (&statement.function_body, &statement.return_type)
        else {
            return Err(usage());
        };
        let parameters = statement.args.iter().flatten().map(|parameter| {
            let name = parameter.name.as_ref().filter(|_| parameter.default_expr.is_none() && parameter.mode.is_none());
            name.map(|name| (normalized(name), parameter.data_type.clone())).ok_or_else(usage)
        });
        let (name, parameters): (_, Vec<_>) = (last_name(&statement.name), parameters.try_collect()?);
        let (mut body, mut unknown) = (cast(body.clone(), result), None);
        each_expression(&mut body, |part| match part {
            Expr::Identifier(used) if parameters.iter().any(|(name, _)| *name == normalized(used)) => {}
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => unknown = Some(part.to_string()),
            _ => {}
        });
        match unknown {
            _ if has_subquery(&mut body) => plan_err!("a function cannot have a subquery; use a view"),
            _ if !parameters.iter().map(|(name, _)| name).all_unique() => plan_err!("{name} has a parameter twice"),
            Some(unknown) => plan_err!("{unknown} is not a parameter of {name}"),
            None => Ok(Macro { name, parameters, body, position }),
        }
    }
}

fn cast(value: Expr, to: &DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: value.into(), data_type: to.clone(), array: false, format: None }
}

fn count_parts(expr: &Expr) -> usize {
    let mut parts = 0;
    let _: ControlFlow<()> = visit_expressions(expr, |_| {
        parts += 1;
        ControlFlow::Continue(())
    });
    parts
}

/// Replaces the calls of `macros`, of which the last of a name counts.
pub fn expand(statement: &mut Statement, macros: &[&Macro]) -> Result<()> {
    let (Statement::Statement(sql), [_, ..]) = (&mut *statement, macros) else { return Ok(()) };
    Expansion { added_parts: 0 }.in_tree(sql, macros, 0)?;
    Scale::default().check(statement)
}

struct Expansion {
    added_parts: usize,
}

impl Expansion {
    fn in_tree(&mut self, tree: &mut impl VisitMut, macros: &[&Macro], depth: usize) -> Result<()> {
        let mut outcome = Ok(());
        each_expression(tree, |part| {
            if let (Ok(()), Expr::Function(call)) = (&outcome, &mut *part)
                && let Some(index) = macros.iter().rposition(|known| known.name == name_of_call(call))
            {
                // A macro sees only those before it, so none can call itself.
                outcome = self.call(call, macros[index], &macros[..index], depth).map(|body| *part = body);
            }
        });
        outcome
    }

    fn call(&mut self, call: &mut Function, called: &Macro, earlier: &[&Macro], depth: usize) -> Result<Expr> {
        let Macro { name, parameters, .. } = called;
        let arguments = plain_arguments(&mut call.args).into_iter().map(take).collect_vec();
        let is_plain = call.over.is_none()
            && call.filter.is_none()
            && matches!(&call.args, FunctionArguments::List(list)
                if list.args.len() == arguments.len() && list.duplicate_treatment.is_none() && list.clauses.is_empty());
        if !is_plain || arguments.len() != parameters.len() {
            return plan_err!("{name} is called as {name}({})", parameters.iter().map(|(name, _)| name).join(", "));
        }
        let too_large = || plan_err!("this call of {name} is too large to plan, once it is written out");
        if depth == DEEPEST {
            return too_large();
        }
        let mut body = called.body.clone();
        self.in_tree(&mut body, earlier, depth + 1)?;
        let (mut parts, sizes) = (count_parts(&body), arguments.iter().map(count_parts).collect_vec());
        each_expression(&mut body, |part| {
            if let Expr::Identifier(used) = part
                && let Some(index) = parameters.iter().position(|(name, _)| *name == normalized(used))
                && parts <= MOST_PARTS_IN_A_CALL
            {
                parts += sizes[index];
                *part = cast(arguments[index].clone(), &parameters[index].1);
            }
        });
        self.added_parts += parts;
        if parts > MOST_PARTS_IN_A_CALL || self.added_parts > MOST_PARTS_IN_A_STATEMENT {
            too_large()
        } else {
            Ok(body)
        }
    }
}
