//! Our fixes for bugs in DataFusion's parser, planner and optimizer. Those for its functions are in the `fixes` module
//! of `reweave-functions`.
//!
//! There is one file for each bug. It opens with what goes wrong and what we do about it, and ends with a test that
//! shows the bug on DataFusion as it is released. When an upgrade makes that test fail, the file can probably be
//! deleted: see `docs/upgrading-datafusion.md`. [`crate::syntax`], [`crate::scope`] and [`crate::optimizer`] say when
//! each fix runs.

pub mod ambiguous_call_names;
pub mod constant_in_lists;
pub mod copied_ctes;
pub mod copied_random_calls;
pub mod decorrelation;
pub mod doubles_as_decimals;
pub mod duplicate_names;
pub mod eager_evaluation;
pub mod empty_scalar_subqueries;
pub mod equal_projections;
pub mod except_all;
pub mod filters_below_totals;
pub mod group_by_keys;
pub mod ignored_arguments;
pub mod ignored_clauses;
pub mod interval_comparison;
pub mod lists_as_text;
pub mod match_all_pattern;
pub mod merged_in_lists;
pub mod named_windows;
pub mod nan_comparison;
pub mod nested_sort_keys;
pub mod null_safe_joins;
pub mod numbers_as_dates;
pub mod operator_precedence;
pub mod order_by_names;
pub mod range_frames;
pub mod reversed_comparisons;
pub mod star_options;
pub mod type_of_round;
pub mod unique_keys;
pub mod unnamed_subqueries;
pub mod unwrapped_casts;
pub mod using_joins;
pub mod values_under_nulls;
pub mod window_arguments;
