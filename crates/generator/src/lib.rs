//! Makes the parcel and scan data of the nightly job.
