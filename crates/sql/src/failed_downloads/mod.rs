//! Has the destination [judge](Destination::refuse_failed_downloads) the files of each scan.

mod filters;

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::sql::sqlparser::ast::{Expr, visit_expressions};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use reweave_storage::Stores;
use reweave_tables::Destination;

use crate::Result;
use crate::limits::lifted_for;
use crate::scan::{Pinned, PinnedTable, predicate_of};
use crate::script::Script;

/// The `scripts` are the statement's own, and the one with the views that it may use.
/// Returns whether it has told any of the `tables` to have its tasks judge files.
pub async fn refuse(
    plan: &LogicalPlan,
    tables: &mut Pinned,
    scripts: [&Script; 2],
    to: &mut Destination,
    state: &SessionState,
    stores: &Stores,
) -> Result<bool> {
    let (mut names, mut scans) = (Vec::new(), Vec::new());
    for (query, _) in scripts.iter().flat_map(|script| script.queries()) {
        let _ = visit_expressions(query, |expr| {
            match expr {
                Expr::Identifier(name) => names.push(name.value.clone()),
                Expr::CompoundIdentifier(parts) => names.extend(parts.iter().map(|it| it.value.clone())),
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }
    // The names in a join's USING are no expressions.
    let tokens = scripts.iter().flat_map(|script| script.source.tokens().unwrap_or_default()).map(|it| it.token);
    for tokens in tokens.filter(|it| !matches!(it, Token::Whitespace(_))).tuple_windows::<(_, _, _)>() {
        if let (Token::Word(using), Token::LParen, Token::Word(name)) = tokens
            && using.keyword == Keyword::USING
        {
            names.push(name.value);
        }
    }
    let visited = filters::for_each_scan(plan, &[], &mut |scan, above| {
        let Some(PinnedTable(table)) = scan.source.downcast_ref() else { return };
        let is_later = |it: &&_| split_conjunction(it).iter().any(|part| !scan.filters.contains(part));
        scans.push((table.clone(), scan.filters.clone(), above.iter().filter(is_later).cloned().collect_vec()));
    });
    visited.expect("no visit fails");
    let mut has_changed = false;
    for (table, filters, later) in scans
        .into_iter()
        .unique_by(|(table, filters, later)| (Arc::as_ptr(table) as usize, filters.clone(), later.clone()))
    {
        // The planner will report a filter that cannot be planned.
        let planned = |more: Option<_>| {
            predicate_of(&table, &filters.iter().cloned().chain(more).collect_vec(), state).ok().flatten()
        };
        let (predicate, later) = (planned(None), later.into_iter().map(Some).filter_map(planned).collect_vec());
        let unopened =
            lifted_for(to.refuse_failed_downloads(&table, predicate.as_ref(), &later, &names, stores)).await?;
        let Some(bytes) = unopened else { continue };
        // A scan may have a copy of its table, with the names of the files.
        for pinned in tables.values_mut().filter(|it| it.has_location_of(&table)) {
            Arc::make_mut(pinned).judge_from(bytes);
        }
        has_changed = true;
    }
    Ok(has_changed)
}
