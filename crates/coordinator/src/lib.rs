//! Runs the scheduler against real workers, a job log and clients.
