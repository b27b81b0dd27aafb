//! Serves PostgreSQL's protocol.
