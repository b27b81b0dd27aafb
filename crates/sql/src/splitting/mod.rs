//! Rewrites of operators that would need all rows of a key in one task, into ones that can be divided between tasks.

pub mod modes;
pub mod percentiles;
pub mod shared_sorts;
pub mod whole_partitions;
