//! The TLS configurations of a credential file.
//!
//! Each end names the authorities that it trusts, and the other presents its newest certificate from
//! one of them. So the files of a rotation can be installed in any order.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};

use super::{AnyError, CredentialFile};

/// A time within the validity of every certificate, which is 1975 to 4096. Credentials do not
/// expire, so a machine whose clock is unset can still connect.
#[derive(Debug)]
struct FixedTime;

impl rustls::time_provider::TimeProvider for FixedTime {
    fn current_time(&self) -> Option<rustls::pki_types::UnixTime> {
        let year_2000 = std::time::Duration::from_secs(946_684_800);
        Some(rustls::pki_types::UnixTime::since_unix_epoch(year_2000))
    }
}

/// A file's certificates, newest first, each with the name of its authority.
#[derive(Debug)]
struct CertificateResolver(Vec<(DistinguishedName, Arc<CertifiedKey>)>);

impl CertificateResolver {
    fn new(file: &CredentialFile, provider: &CryptoProvider) -> Result<Arc<Self>, AnyError> {
        let keys = file.certificates.iter().map(|it| {
            let issuer = webpki::EndEntityCert::try_from(&it.certificate)?.issuer().to_vec();
            let key =
                CertifiedKey::from_der(vec![it.certificate.clone()], it.key.clone_key(), provider)?;
            Ok((DistinguishedName::in_sequence(&issuer), Arc::new(key)))
        });
        Ok(Arc::new(Self(keys.collect::<Result<_, AnyError>>()?)))
    }

    fn choose_key(&self, is_trusted: impl Fn(&[u8]) -> bool) -> Option<Arc<CertifiedKey>> {
        let trusted = self.0.iter().find(|(authority, _)| is_trusted(authority.as_ref()));
        trusted.or(self.0.first()).map(|(_, key)| key.clone())
    }
}

impl ResolvesClientCert for CertificateResolver {
    fn resolve(&self, authorities: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.choose_key(|name| authorities.contains(&name))
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let authorities = hello.certificate_authorities().unwrap_or_default();
        self.choose_key(|name| authorities.iter().any(|it| it.as_ref() == name))
    }
}

/// The standard verifier. It only adds the `certificate_authorities` extension.
#[derive(Debug)]
struct ServerVerifier {
    verifier: Arc<WebPkiServerVerifier>,
    authorities: Vec<DistinguishedName>,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }

    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        Some(&self.authorities)
    }
}

fn collect_roots(file: &CredentialFile) -> Result<RootCertStore, Error> {
    let mut roots = RootCertStore::empty();
    file.authorities.values().try_for_each(|authority| roots.add(authority.clone()))?;
    Ok(roots)
}

pub(super) fn create_client_config(file: &CredentialFile) -> Result<ClientConfig, AnyError> {
    let provider = Arc::new(create_provider());
    let roots = Arc::new(collect_roots(file)?);
    let verifier = ServerVerifier {
        authorities: roots.subjects(),
        verifier: WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()?,
    };
    let mut config = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(CertificateResolver::new(file, &provider)?);
    // Most reconnections follow a server restart, which would invalidate tickets.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config)
}

/// Returns the configuration for incoming connections, which also trusts `added_authorities`. Nobody
/// completes a handshake with it unless `file` is a server's.
pub(crate) fn create_server_config<'a>(
    file: &CredentialFile,
    added_authorities: impl Iterator<Item = &'a [u8]>,
) -> Result<ServerConfig, AnyError> {
    let provider = Arc::new(create_provider());
    let mut roots = collect_roots(file)?;
    roots.add_parsable_certificates(added_authorities.map(CertificateDer::from));
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let mut config = ServerConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier.build()?)
        .with_cert_resolver(CertificateResolver::new(file, &provider)?);
    config.send_tls13_tickets = 0;
    Ok(config)
}

pub(crate) fn create_provider() -> CryptoProvider {
    #[allow(deprecated, reason = "deprecated only for its lack of post-quantum key exchange")]
    let mut provider = ring::default_provider();
    // The cheapest suite on processors with AES instructions.
    provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    provider.kx_groups = vec![ring::kx_group::X25519];
    provider
}

/// Describes a TLS failure in terms of the credentials that caused it.
pub fn describe_tls_error(error: &rustls::Error) -> String {
    use rustls::AlertDescription::{BadCertificate, CertificateRequired, DecryptError, UnknownCA};
    use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
    let cause = match error {
        InvalidCertificate(_) => "the other end's credentials are not valid in this cluster",
        NoCertificatesPresented => "the other end presented no credentials",
        AlertReceived(BadCertificate | CertificateRequired | DecryptError | UnknownCA) => {
            "the other end refused our credentials"
        }
        _ => "TLS failed",
    };
    format!("{cause} ({error})")
}
