//! What a job has cost, who is in its way, and whether it keeps to its limits and its deadline.
//!
//! | Module | Holds |
//! |---|---|
//! | `cpu` | The CPU time of the attempts that no report tells of |
//! | `excess` | When a job has passed its `timeout` or its `max_cpu` |
//! | `deadline` | When a deadline is at risk, or missed |
//! | `alerts` | The metrics of deadlines, and the calls of `--notify` |
//! | `rivals` | Whose jobs hold what a job waits for |
//! | `table` | The rows of `system.jobs` |
//!
//! Only `alerts` reads a clock or opens a socket. The coordinator tells the others what it knows, and logs what they conclude.

mod alerts;
mod cpu;
mod deadline;
mod excess;
mod rivals;
mod table;

pub use alerts::{ALERTS_FOLDER, Alerts, parse_listener};
pub use cpu::UnfinishedCpu;
pub use deadline::{DeadlineWatch, Progress, Warning, parse_deadline};
pub use excess::{certain_excess, excess};
pub use rivals::Rivals;
pub use table::{ROWS_PER_PART, Row, encode_rows};
