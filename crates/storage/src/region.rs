//! Takes requests to the region that their S3 bucket is in, so that one job may use buckets in several.
//!
//! The library signs every request for `AWS_REGION`. S3 turns one for another region away without effect, and names the
//! right one. From then on this bucket's requests are signed again for that. A bucket in `AWS_REGION` costs nothing.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;

use crate::client::SharedClient;

#[derive(Clone, Debug)]
pub(crate) struct RegionFollower {
    pub client: SharedClient,
    pub configured: String,
    pub credentials: AwsCredentialProvider,
    pub learned: Arc<Mutex<Option<String>>>,
}

impl HttpConnector for RegionFollower {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for RegionFollower {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let tried = self.learned.lock().clone().unwrap_or_else(|| self.configured.clone());
        let response = self.send_to(&tried, request.clone()).await?;
        match region_named_by(&response).filter(|region| *region != tried) {
            Some(region) => {
                *self.learned.lock() = Some(region.clone());
                self.send_to(&region, request).await
            }
            None => Ok(response),
        }
    }
}

impl RegionFollower {
    async fn send_to(&self, region: &str, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if region == self.configured {
            return self.client.call(request).await;
        }
        let [old_host, new_host] = [&self.configured, region].map(|region| format!(".{region}.amazonaws.com"));
        if request.uri().host().is_some_and(|host| host.ends_with(&old_host)) {
            let moved = request.uri().to_string().replacen(&old_host, &new_host, 1);
            *request.uri_mut() = moved.parse().map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        }
        if request.headers().contains_key("authorization") {
            let credential = self.credentials.get_credential().await;
            let credential = credential.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
            let digest = request.headers().get("x-amz-content-sha256").and_then(|digest| hex::decode(digest).ok());
            let authorizer = AwsAuthorizer::new(&credential, "s3", region).with_sign_payload(digest.is_some());
            authorizer.authorize(&mut request, digest.as_deref());
        }
        self.client.call(request).await
    }
}

/// The name becomes part of a host's, so it must not be able to end one.
fn region_named_by(response: &HttpResponse) -> Option<String> {
    let region = response.headers().get("x-amz-bucket-region")?.to_str().ok()?;
    let is_plain = !region.is_empty() && region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    (is_plain && matches!(response.status().as_u16(), 301 | 400)).then(|| region.to_owned())
}
