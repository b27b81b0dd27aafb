//! Real workers, sockets and files in one process. The test plays the coordinator, and tasks only make and read numbers.

mod fetching;
mod parts;
mod prefetching;
mod rig;
mod serving;
mod session;
