//! DataFusion's SQL functions, with ours over those that would wrap a number or fail to repeat.
//!
//! Plans name their functions, and both the coordinator and the workers resolve those names in [`session_state`]. So
//! a function that is replaced here is replaced everywhere.

mod arithmetic;
mod bounded;
mod canonical_float;
mod canonical_interval;
mod epoch_ms;
mod extremes;
mod markers;
mod precision;
mod random;
mod ranks;
mod sum;
#[cfg(test)]
mod tests;

use std::sync::{Arc, LazyLock};

use datafusion::error::Result;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::prelude::SessionConfig;

pub use canonical_float::canonical_float;
pub use canonical_interval::canonical_interval;
pub use markers::Marker;
pub use random::seed_this_thread;

/// The functions and options that every process plans and runs with. Built once; each call is a cheap copy.
pub fn session_state() -> SessionState {
    static STATE: LazyLock<SessionState> = LazyLock::new(|| build().expect("the built-in functions register"));
    STATE.clone()
}

fn build() -> Result<SessionState> {
    let mut state = SessionStateBuilder::new_with_default_features()
        .with_config(config()?)
        .with_analyzer_rule(Arc::new(arithmetic::CheckArithmetic))
        .build();
    let scalars = arithmetic::functions().chain(random::functions()).chain(bounded::functions(&state)?);
    let scalars = scalars.chain([canonical_interval::function(), Marker::Sealed.function()]);
    for function in scalars.chain([epoch_ms::function(), canonical_float::function(), precision::function()]) {
        state.register_udf(function)?;
    }
    for function in ranks::functions() {
        state.register_udwf(function)?;
    }
    for function in extremes::functions().into_iter().chain([sum::function()]) {
        state.register_udaf(function)?;
    }
    Ok(state)
}

fn config() -> Result<SessionConfig> {
    let mut config = SessionConfig::new();
    for (option, value) in [
        // Parallelism comes from tasks. Inside one, rows take a single path, in a fixed order.
        ("execution.target_partitions", "1"),
        ("optimizer.enable_round_robin_repartition", "false"),
        // A dynamic filter is filled through shared memory, which another process would wait on for ever.
        ("optimizer.enable_dynamic_filter_pushdown", "false"),
        // A slice of a view array drags all of its buffers through a shuffle.
        ("sql_parser.map_string_types_to_utf8view", "false"),
        ("execution.parquet.schema_force_view_types", "false"),
    ] {
        config.options_mut().set(&format!("datafusion.{option}"), value)?;
    }
    Ok(config)
}
