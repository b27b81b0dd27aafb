//! Buckets, all reached through one HTTP client. Those of S3 may each be on a server of its own. Google Cloud Storage and
//! Azure are set up by the variables that `object_store` reads.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::messages::awaited;
use crate::options::ANY_BUCKET;
use crate::{Error, Result, describe};

/// A read that runs out of time is resumed, so a silent server can be given up on soon. An upload may be a whole Parquet file.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);
const UPLOAD_BYTES: usize = 1 << 20;
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
const PAUSES_AFTER_REFUSAL: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];

pub(crate) struct Buckets {
    endpoints: HashMap<String, String>,
    client: SharedClient,
    opened: Mutex<HashMap<String, Arc<dyn ObjectStore>>>,
}

impl Buckets {
    pub fn new(endpoints: HashMap<String, String>, runtime: Handle) -> Buckets {
        Buckets {
            endpoints,
            client: SharedClient { runtime, clients: Arc::default(), last_failure: Arc::default() },
            opened: Mutex::default(),
        }
    }

    pub fn awaited(&self) -> Option<String> {
        self.client.last_failure.lock().clone().filter(|(time, _)| time.elapsed() < 2 * LONGEST_BACKOFF).map(|it| it.1)
    }

    pub fn open(&self, scheme: &str, bucket: &str) -> Result<Arc<dyn ObjectStore>> {
        let (key, mut opened) = (format!("{scheme}://{bucket}"), self.opened.lock());
        if let Some(store) = opened.get(&key) {
            return Ok(store.clone());
        }
        // These retries last about half a minute. After that the task or the coordinator retries by itself.
        let backoff = BackoffConfig { max_backoff: LONGEST_BACKOFF, base: 3.0, ..BackoffConfig::default() };
        let retry = RetryConfig { backoff, max_retries: 12, retry_timeout: Duration::from_secs(90) };
        // The library's error for a bad configuration would be taken for an outage, and waited out.
        let misconfigured = |error: object_store::Error| Error::Invalid(format!("{key}: {}", describe(&error)));
        let store: Arc<dyn ObjectStore> = match scheme {
            "gs" => {
                let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket).with_retry(retry);
                Arc::new(builder.with_http_connector(self.client.clone()).build().map_err(misconfigured)?)
            }
            "az" => {
                let builder = MicrosoftAzureBuilder::from_env().with_container_name(bucket).with_retry(retry);
                Arc::new(builder.with_http_connector(self.client.clone()).build().map_err(misconfigured)?)
            }
            _ => Arc::new(self.s3_builder(bucket).with_retry(retry).build()?),
        };
        opened.insert(key, store.clone());
        Ok(store)
    }

    fn s3_builder(&self, bucket: &str) -> AmazonS3Builder {
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_allow_http(true)
            .with_http_connector(self.client.clone());
        if let Some(endpoint) = self.endpoints.get(bucket).or_else(|| self.endpoints.get(ANY_BUCKET)) {
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        if is_anonymous(&builder) { builder.with_skip_signature(true) } else { builder }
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

/// Making a client loads the system's certificates, which is too slow to do for each of many buckets.
#[derive(Clone, Debug)]
struct SharedClient {
    runtime: Handle,
    /// One client is for ordinary requests and one for uploads, since their timeouts differ.
    clients: Arc<[OnceLock<Result<HttpClient, String>>; 2]>,
    last_failure: Arc<Mutex<Option<(Instant, String)>>>,
}

impl HttpConnector for SharedClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for SharedClient {
    /// The library retries outages, but takes a refusal as final. One may be a single server's mistake, and a refused
    /// request has had no effect, so it is safe to send again.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        for pause in PAUSES_AFTER_REFUSAL {
            let response = self.send(request.clone()).await?;
            if !matches!(response.status().as_u16(), 400 | 401 | 403) {
                return Ok(response);
            }
            tokio::time::sleep(pause).await;
        }
        self.send(request).await
    }
}

impl SharedClient {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_upload = request.body().content_length() > UPLOAD_BYTES;
        let client = self.clients[usize::from(is_upload)].get_or_init(|| {
            let options = ClientOptions::new()
                .with_allow_http(true)
                .with_timeout(if is_upload { UPLOAD_TIMEOUT } else { REQUEST_TIMEOUT })
                .with_pool_max_idle_per_host(4)
                .with_pool_idle_timeout(Duration::from_secs(15));
            ReqwestConnector::default().connect(&options).map_err(|error| error.to_string())
        });
        let client =
            client.clone().map_err(|why| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(why)))?;
        let server = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        // The library retries an interrupted request if that is safe, but not one whose answer it cannot make sense of.
        let failed = |error: HttpError| {
            *self.last_failure.lock() = Some((Instant::now(), awaited(&server, &error)));
            match error.kind() {
                HttpErrorKind::Unknown | HttpErrorKind::Decode => HttpError::new(HttpErrorKind::Interrupted, error),
                _ => error,
            }
        };
        let is_listing =
            request.uri().query().is_some_and(|query| query.contains("list-type=") || query.contains("comp=list"));
        // The connection belongs to the runtime that opens it. The body is left to the caller, so the server sends no
        // faster than that reads; the library's own connector for this would buffer all of it.
        let response = AbortOnDropHandle::new(self.runtime.spawn(async move { client.execute(request).await })).await;
        let response = response.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?.map_err(failed)?;
        if !is_listing && !response.status().is_client_error() {
            return Ok(response);
        }
        // The library resumes a download that breaks off, but no other body. Read here, the request fails and is retried.
        let (head, body) = response.into_parts();
        let body = body.bytes().await.map_err(failed)?;
        if !head.status.is_client_error() {
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        // Only the error's code is kept. The body quotes the request, with its key and session token, and would be logged.
        let body = String::from_utf8_lossy(&body);
        let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<')).map_or("", |(code, _)| code);
        Ok(HttpResponse::from_parts(head, code.to_owned().into()))
    }
}
