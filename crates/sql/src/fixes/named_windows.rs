//! DataFusion ignores the `w` of `OVER (w ORDER BY x)`, and knows the names of windows only in the SELECT list.
//!
//! Each named window is written out where it is used.

use std::collections::HashMap;

use datafusion::common::{Result, plan_datafusion_err, plan_err};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, NamedWindowDefinition, NamedWindowExpr, OrderBy, Select, WindowSpec, WindowType,
};

use crate::syntax::{each_own_expression, normalized};

pub fn write_out(select: &mut Select, order: &mut Option<OrderBy>) -> Result<()> {
    let mut named = Named::default();
    for NamedWindowDefinition(name, definition) in std::mem::take(&mut select.named_window) {
        let window = match &definition {
            NamedWindowExpr::NamedWindow(other) => named.get(other)?,
            NamedWindowExpr::WindowSpec(window) => named.complete(window)?,
        };
        if named.0.insert(normalized(&name), window).is_some() {
            return plan_err!("there are two windows named {name}");
        }
    }
    let mut outcome = Ok(());
    let mut write = |part: &mut Expr| {
        let Expr::Function(call) = part else { return };
        let window = match &call.over {
            Some(WindowType::NamedWindow(name)) => named.get(name),
            Some(WindowType::WindowSpec(window)) => named.complete(window),
            None => return,
        };
        match window {
            Ok(window) => call.over = Some(WindowType::WindowSpec(window)),
            Err(error) => outcome = Err(error),
        }
    };
    each_own_expression(select, &mut write);
    each_own_expression(order, write);
    outcome
}

#[derive(Default)]
struct Named(HashMap<String, WindowSpec>);

impl Named {
    fn get(&self, name: &Ident) -> Result<WindowSpec> {
        self.0.get(&normalized(name)).cloned().ok_or_else(|| plan_datafusion_err!("there is no window named {name}"))
    }

    /// Fills in what `window` leaves out from the window that it names.
    fn complete(&self, window: &WindowSpec) -> Result<WindowSpec> {
        let Some(name) = &window.window_name else { return Ok(window.clone()) };
        let (base, own) = (self.get(name)?, window.clone());
        let has_two_orders = !own.order_by.is_empty() && !base.order_by.is_empty();
        if has_two_orders || !own.partition_by.is_empty() && !base.partition_by.is_empty() {
            return plan_err!("the window {name} has its own PARTITION BY or ORDER BY, which cannot be changed");
        }
        Ok(WindowSpec {
            window_name: None,
            partition_by: if own.partition_by.is_empty() { base.partition_by } else { own.partition_by },
            order_by: if own.order_by.is_empty() { base.order_by } else { own.order_by },
            window_frame: own.window_frame.or(base.window_frame),
        })
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) OVER (w ORDER BY y) FROM u WHERE y = 1 WINDOW w AS (PARTITION BY k)",
        "2; 2",
        "1; 1",
    );
}
