//! Buckets, all reached through one HTTP client. Those of S3 may each be on a server of its own. Google Cloud Storage and
//! Azure are set up by the variables that `object_store` reads.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::azure::{AzureCredential, MicrosoftAzureBuilder};
use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder};
use object_store::multipart::MultipartStore;
use object_store::{BackoffConfig, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::client::{LONGEST_BACKOFF, SharedClient, private_authorities};
use crate::credentials::{Cloud, Credentials, Lender, Lent, Loan, NoCredentials, Provider};
use crate::options::ANY_BUCKET;
use crate::region::RegionFollower;
use crate::{Error, Result, describe};

/// Only a store that has been built tells which credentials the library has chosen. They are the same whatever its name.
const ANY_NAME: &str = "any";

pub(crate) trait Bucket: ObjectStore + MultipartStore {}
impl<T: ObjectStore + MultipartStore> Bucket for T {}

pub(crate) struct Buckets {
    endpoints: HashMap<String, String>,
    client: SharedClient,
    opened: Mutex<HashMap<String, Arc<dyn Bucket>>>,
    lender: Option<Lender>,
    runtime: Handle,
    amazon: OnceLock<Arc<Credentials<AwsCredential>>>,
    google: OnceLock<Arc<Credentials<GcpCredential>>>,
    azure: OnceLock<Arc<Credentials<AzureCredential>>>,
}

impl Buckets {
    pub fn new(endpoints: HashMap<String, String>, lender: Option<Lender>, runtime: Handle) -> Buckets {
        let (client, (opened, amazon, google, azure)) = (SharedClient::new(runtime.clone()), Default::default());
        Buckets { endpoints, client, opened, lender, runtime, amazon, google, azure }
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
        // The library's error for a bad configuration would be taken for an outage, and waited out.
        let misconfigured = |error: object_store::Error| Error::Misconfigured(format!("{key}: {}", describe(&error)));
        let store: Arc<dyn Bucket> = match scheme {
            "gs" => {
                let credentials = self.google_credentials().map_err(misconfigured)?;
                Arc::new(self.google(bucket).with_credentials(credentials).build().map_err(misconfigured)?)
            }
            "az" => {
                let credentials = self.azure_credentials().map_err(misconfigured)?;
                Arc::new(self.azure(bucket).with_credentials(credentials).build().map_err(misconfigured)?)
            }
            _ => Arc::new(self.open_s3(bucket).map_err(misconfigured)?),
        };
        opened.insert(key, store.clone());
        Ok(store)
    }

    pub async fn lend(&self, cloud: Cloud) -> Loan {
        let misconfigured = |error| NoCredentials::of(&error as &object_store::Error);
        match cloud {
            Cloud::Amazon => self.amazon_credentials().map_err(misconfigured)?.lend().await,
            Cloud::Google => self.google_credentials().map_err(misconfigured)?.lend().await,
            Cloud::Azure => self.azure_credentials().map_err(misconfigured)?.lend().await,
        }
    }

    fn amazon(&self, bucket: &str) -> AmazonS3Builder {
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true);
        builder.with_retry(retries()).with_http_connector(self.client.clone())
    }

    fn google(&self, bucket: &str) -> GoogleCloudStorageBuilder {
        let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket);
        builder.with_retry(retries()).with_http_connector(self.client.accepting_gzip())
    }

    fn azure(&self, bucket: &str) -> MicrosoftAzureBuilder {
        let builder = MicrosoftAzureBuilder::from_env().with_container_name(bucket);
        builder.with_retry(retries()).with_http_connector(self.client.clone())
    }

    fn amazon_credentials(&self) -> object_store::Result<Arc<Credentials<AwsCredential>>> {
        self.shared(&self.amazon, || Ok(self.amazon(ANY_NAME).with_s3_express(false).build()?.credentials().clone()))
    }

    fn google_credentials(&self) -> object_store::Result<Arc<Credentials<GcpCredential>>> {
        self.shared(&self.google, || Ok(self.google(ANY_NAME).build()?.credentials().clone()))
    }

    fn azure_credentials(&self) -> object_store::Result<Arc<Credentials<AzureCredential>>> {
        self.shared(&self.azure, || Ok(self.azure(ANY_NAME).build()?.credentials().clone()))
    }

    fn shared<T: Lent>(
        &self,
        cell: &OnceLock<Arc<Credentials<T>>>,
        own: impl FnOnce() -> object_store::Result<Provider<T>>,
    ) -> object_store::Result<Arc<Credentials<T>>> {
        if let Some(shared) = cell.get() {
            return Ok(shared.clone());
        }
        let new = Credentials::new(own()?, self.lender.clone(), self.runtime.clone());
        Ok(cell.get_or_init(|| new).clone())
    }

    fn open_s3(&self, bucket: &str) -> object_store::Result<AmazonS3> {
        let mut builder = self.amazon(bucket);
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
        if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            builder = builder.with_credentials(self.amazon_credentials()?);
        }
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

/// These last about half a minute. After that the task or the coordinator retries by itself.
fn retries() -> RetryConfig {
    let backoff = BackoffConfig { max_backoff: LONGEST_BACKOFF, base: 3.0, ..BackoffConfig::default() };
    RetryConfig { backoff, max_retries: 12, retry_timeout: Duration::from_secs(90) }
}

/// Without credentials the client asks the cloud's metadata service for some, which a private server has no use for.
fn is_anonymous(builder: &AmazonS3Builder) -> bool {
    use AmazonS3ConfigKey::*;
    let has = |key: &AmazonS3ConfigKey| builder.get_config_value(key);
    let credentials = [AccessKeyId, WebIdentityTokenFile, ContainerCredentialsRelativeUri, ContainerCredentialsFullUri];
    let endpoint = has(&S3Endpoint).or_else(|| has(&Endpoint));
    endpoint.is_some_and(|url| !url.contains(".amazonaws.com")) && credentials.iter().all(|key| has(key).is_none())
}
