//! Buckets, all reached through one HTTP client. Those of S3 may each be on a server of its own. Google Cloud Storage and
//! Azure are set up by the variables that `object_store` reads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::multipart::MultipartStore;
use object_store::{BackoffConfig, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::client::{LONGEST_BACKOFF, SharedClient, private_authorities};
use crate::options::ANY_BUCKET;
use crate::region::RegionFollower;
use crate::{Error, Result, describe};

pub(crate) trait Bucket: ObjectStore + MultipartStore {}
impl<T: ObjectStore + MultipartStore> Bucket for T {}

pub(crate) struct Buckets {
    endpoints: HashMap<String, String>,
    client: SharedClient,
    opened: Mutex<HashMap<String, Arc<dyn Bucket>>>,
}

impl Buckets {
    pub fn new(endpoints: HashMap<String, String>, runtime: Handle) -> Buckets {
        Buckets { endpoints, client: SharedClient::new(runtime), opened: Mutex::default() }
    }

    pub fn awaited(&self) -> Option<String> {
        self.client.awaited()
    }

    pub fn open(&self, scheme: &str, bucket: &str) -> Result<Arc<dyn Bucket>> {
        let (key, mut opened) = (format!("{scheme}://{bucket}"), self.opened.lock());
        if let Some(store) = opened.get(&key) {
            return Ok(store.clone());
        }
        private_authorities().map_err(Error::Misconfigured)?;
        // These retries last about half a minute. After that the task or the coordinator retries by itself.
        let backoff = BackoffConfig { max_backoff: LONGEST_BACKOFF, base: 3.0, ..BackoffConfig::default() };
        let retry = RetryConfig { backoff, max_retries: 12, retry_timeout: Duration::from_secs(90) };
        // The library's error for a bad configuration would be taken for an outage, and waited out.
        let misconfigured = |error: object_store::Error| Error::Misconfigured(format!("{key}: {}", describe(&error)));
        let store: Arc<dyn Bucket> = match scheme {
            "gs" => {
                let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket).with_retry(retry);
                Arc::new(builder.with_http_connector(self.client.accepting_gzip()).build().map_err(misconfigured)?)
            }
            "az" => {
                let builder = MicrosoftAzureBuilder::from_env().with_container_name(bucket).with_retry(retry);
                Arc::new(builder.with_http_connector(self.client.clone()).build().map_err(misconfigured)?)
            }
            _ => Arc::new(self.open_s3(bucket, retry).map_err(misconfigured)?),
        };
        opened.insert(key, store.clone());
        Ok(store)
    }

    fn open_s3(&self, bucket: &str, retry: RetryConfig) -> object_store::Result<AmazonS3> {
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_allow_http(true)
            .with_retry(retry)
            .with_http_connector(self.client.clone());
        if let Some(endpoint) = self.endpoints.get(bucket).or_else(|| self.endpoints.get(ANY_BUCKET)) {
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        // `AWS_S3_EXPRESS` is for directory buckets, whose names all end so.
        if !bucket.ends_with("--x-s3") && !bucket.ends_with("--xa-s3") {
            builder = builder.with_s3_express(false);
        }
        if is_anonymous(&builder) {
            builder = builder.with_skip_signature(true);
        }
        // Only a store that has been built tells which credentials the library has chosen.
        let credentials = builder.clone().build()?.credentials().clone();
        let follower = RegionFollower {
            client: self.client.clone(),
            configured: builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or("us-east-1".into()),
            credentials: credentials.clone(),
            learned: Arc::default(),
        };
        builder.with_credentials(credentials).with_http_connector(follower).build()
    }
}

/// Without credentials the client asks the cloud's metadata service for some, which a private server has no use for.
fn is_anonymous(builder: &AmazonS3Builder) -> bool {
    use AmazonS3ConfigKey::*;
    let has = |key: &AmazonS3ConfigKey| builder.get_config_value(key);
    let credentials = [AccessKeyId, WebIdentityTokenFile, ContainerCredentialsRelativeUri, ContainerCredentialsFullUri];
    let endpoint = has(&S3Endpoint).or_else(|| has(&Endpoint));
    endpoint.is_some_and(|url| !url.contains(".amazonaws.com")) && credentials.iter().all(|key| has(key).is_none())
}
