//! Durable storage: folders and S3.
