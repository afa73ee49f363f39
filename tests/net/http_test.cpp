#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <boost/asio/ssl/context.hpp>
#include <boost/json/parse.hpp>
#include <deque>
#include <future>

#include "net/certificate_authority.hpp"
#include "net/http_cancellation.hpp"
#include "net/http_connection_table.hpp"
#include "net/test_host.hpp"
#include "net/tls.hpp"

namespace proofledger {
namespace {

using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public testing::Test {
 protected:
  Status start_server(const HttpLimits& limits = {}) {
    const auto handle_request = [this](const HttpRequest& request, const HttpResponder& respond) {
      if (request.path == "/deferred") {
        deferred_responders.push_back(respond);
        return true;
      }
      if (request.path != "/echo") return false;
      std::string body = request.method + " " + request.body;
      for (const auto& [name, value] : request.query) body += fmt::format("[{}={}]", name, value);
      respond({201, "text/plain", body});
      return true;
    };
    return host.call(
        [&](Host& running) { return running.serve_http(port.get_address(), limits, handle_request, security); });
  }

  Result<HttpResponse> send_request(std::string_view target, std::string_view body = "",
                                    Duration timeout = test_timeout) {
    return send_http_request(body.empty() ? "GET" : "POST", fmt::format("http://{}{}", port.get_address(), target),
                             body, timeout);
  }

  /// Returns all that the server sends until it closes.
  std::string exchange_text(std::string_view text) {
    const auto socket = LoopbackSocket::connect_to(port);
    socket.write_bytes(as_byte_span(text));
    return socket.read_to_end();
  }

  HttpResponder wait_for_deferred_request() {
    EXPECT_TRUE(wait_until([&] { return host.call([&](Host&) { return !deferred_responders.empty(); }); }));
    return host.call([&](Host&) { return deferred_responders.at(0); });
  }

  const TestChain chain;
  const LoopbackSocket port = LoopbackSocket::reserve_port();
  HttpSecurity security;
  /// Used on the protocol thread.
  std::vector<HttpResponder> deferred_responders;
  TestHost host{chain.get_context(), client_id};
};

TEST_F(HttpTest, ChecksTheHeaderOfALargeBodyOnly) {
  security.check_header = [](const HttpRequest& request) {
    return request.query.contains("admitted") ? std::nullopt : std::optional(HttpResponse{.status = 401});
  };
  ASSERT_TRUE(start_server());
  const std::string large_body(500'000, 'x');
  EXPECT_EQ(send_request("/echo", "small").value().status, 201);
  EXPECT_EQ(send_request("/echo", large_body).value().status, 401);
  EXPECT_THAT(send_request("/echo?admitted", large_body).value().body, HasSubstr(large_body));
  EXPECT_THAT(exchange_text(fmt::format("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}",
                                        large_body.size(), large_body)),
              StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpTest, BoundsTheLargeBodiesOfAllConnections) {
  ASSERT_TRUE(start_server({.buffered_body_size_max = 150'000}));
  const std::string body(100'000, 'x');
  auto first_response = std::async(std::launch::async, [&] { return send_request("/deferred", body); });
  const HttpResponder respond = wait_for_deferred_request();
  EXPECT_EQ(send_request("/echo", body).value().status, 429);
  respond({});
  EXPECT_EQ(first_response.get().value().status, 200);
  EXPECT_EQ(send_request("/echo", body).value().status, 201);
}

TEST_F(HttpTest, AnAnnouncedBodyTakesNoMemoryFromOtherRequests) {
  ASSERT_TRUE(start_server({.buffered_body_size_max = 150'000}));
  const auto idle_socket = LoopbackSocket::connect_to(port);
  idle_socket.write_bytes(as_byte_span("POST /echo HTTP/1.1\r\nContent-Length: 140000\r\n\r\n"));
  EXPECT_EQ(send_request("/echo").value().status, 201);
  EXPECT_EQ(send_request("/echo", std::string(100'000, 'x')).value().status, 201);
}

TEST_F(HttpTest, BoundsTheUnreadResponsesOfEachToken) {
  // Larger than the socket buffers.
  const std::string body(size_t{40} << 20, 'x');
  ASSERT_TRUE(start_server({.buffered_response_size_max = 3 * body.size()}));
  std::deque<LoopbackSocket> sockets;
  for (const char* authorization : {"Bearer a", "bearer   A", "Bearer b"}) {
    sockets.push_back(LoopbackSocket::connect_to(port));
    sockets.back().write_bytes(
        as_byte_span(fmt::format("GET /deferred HTTP/1.0\r\nAuthorization: {}\r\n\r\n", authorization)));
    wait_for_deferred_request()({.body = body});
    host.call([&](Host&) { deferred_responders.clear(); });
  }
  EXPECT_THAT(sockets[1].read_to_end().substr(0, 20), StartsWith("HTTP/1.1 429"));
  for (const size_t index : {0, 2}) EXPECT_GT(sockets[index].read_to_end().size(), body.size());
}

TEST_F(HttpTest, PassesMethodBodyAndDecodedQuery) {
  ASSERT_TRUE(start_server());
  const HttpResponse response = send_request("/ech%6F?b=x%26y&a", "body").value();
  EXPECT_EQ(response.status, 201);
  EXPECT_EQ(response.content_type, "text/plain");
  EXPECT_EQ(response.body, "POST body[a=][b=x&y]");
}

TEST_F(HttpTest, UnknownPathGetsProblemDetailsInValidJson) {
  ASSERT_TRUE(start_server());
  const HttpResponse response = send_request("/%ff").value();
  EXPECT_EQ(response.content_type, "application/problem+json");
  EXPECT_EQ(boost::json::parse(response.body), boost::json::parse(R"({"type": "about:blank", "title": "Not Found",
      "status": 404, "detail": "there is no endpoint GET /?", "code": "path_unknown", "retryable": false})"));
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrderOnOneConnection) {
  ASSERT_TRUE(start_server());
  const std::string text = exchange_text(
      "GET /echo?n=1 HTTP/1.1\r\n\r\nGET /echo?n=2 HTTP/1.1\r\n\r\nHEAD /echo HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(text, ContainsRegex(R"(n=1\]HTTP/1.1 201.*n=2\]HTTP/1.1 201)"));
  EXPECT_THAT(text, EndsWith("Content-Length: 4\r\n\r\n"));
}

TEST_F(HttpTest, RefusesOversizedAndMalformedRequests) {
  ASSERT_TRUE(start_server({.body_size_max = 1000}));
  EXPECT_EQ(send_request("/echo", std::string(1000, 'x')).value().status, 201);
  EXPECT_EQ(send_request("/echo", std::string(1001, 'x')).value().status, 413);
  EXPECT_EQ(send_request("/echo", std::string(5'000'000, 'x')).value().status, 413);
  EXPECT_EQ(send_request("/echo?" + std::string(10'000, 'x')).value().status, 431);
  EXPECT_THAT(send_request("/echo?a=%4").value().body, HasSubstr("target_invalid"));
  EXPECT_THAT(exchange_text("not http\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange_text("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffff\r\nx"),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpTest, RefusesEveryTransferCodingExceptChunked) {
  ASSERT_TRUE(start_server());
  const auto send_body = [&](std::string_view coding, std::string_view body, std::string_view version = "1.1") {
    return exchange_text(fmt::format("POST /echo HTTP/{}\r\nTransfer-Encoding: {}\r\n\r\n{}GET /echo HTTP/1.0\r\n\r\n",
                                     version, coding, body));
  };
  const auto is_refused = testing::AllOf(StartsWith("HTTP/1.1 400"), testing::Not(HasSubstr("HTTP/1.1 201")));
  const char* const chunked_body = "1\r\nx\r\n0\r\n\r\n";
  for (const char* coding : {"gzip", "identity", "", "chunked, gzip", "gzip, chunked", "gzip\r\nContent-Length: 0",
                             "gzip\r\nTransfer-Encoding: chunked", "chunked\r\nContent-Length: 0"}) {
    for (const char* body : {"", chunked_body}) EXPECT_THAT(send_body(coding, body), is_refused) << coding;
  }
  EXPECT_THAT(send_body("chunked", chunked_body, "1.0"), is_refused);
  EXPECT_THAT(send_body("Chunked", chunked_body), HasSubstr("POST xHTTP/1.1 201"));
}

TEST_F(HttpTest, RefusesARepeatedQueryParameter) {
  ASSERT_TRUE(start_server());
  for (const char* target : {"/echo?a=1&a=2", "/echo?a=1&b=2&%61=1", "/echo?a&a"}) {
    const HttpResponse response = send_request(target).value();
    EXPECT_EQ(response.status, 400) << target;
    EXPECT_THAT(response.body, HasSubstr("parameter a occurs more than once"));
  }
}

TEST_F(HttpTest, IdleTimeDoesNotCountTowardTheRequestTimeout) {
  ASSERT_TRUE(start_server({.io_timeout = 6s}));
  const auto socket = LoopbackSocket::connect_to(port);
  for (const std::string_view part : {"GET /echo HTTP/1.1\r\n\r\n", "POST /echo HTTP/1.0\r\n"}) {
    socket.write_bytes(as_byte_span(part));
    std::this_thread::sleep_for(3300ms);
  }
  socket.write_bytes(as_byte_span("Content-Length: 4\r\n\r\nbody"));
  EXPECT_THAT(socket.read_to_end(), EndsWith("POST body"));
}

TEST_F(HttpTest, HeaderLimitCountsTheLinesOfAllReads) {
  ASSERT_TRUE(start_server());
  const auto socket = LoopbackSocket::connect_to(port);
  socket.write_bytes(as_byte_span("GET /echo HTTP/1.0\r\nX"));
  for (int count = 0; count < 100; ++count) {
    socket.write_bytes(as_byte_span(fmt::format("-Padding: {}\r\nX", std::string(200, 'x'))));
    // The server reads the line while it answers on another connection.
    ASSERT_EQ(send_request("/echo").value().status, 201);
  }
  socket.write_bytes(as_byte_span("-Padding: x\r\n\r\n"));
  EXPECT_THAT(socket.read_to_end(), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpTest, HeaderLimitCountsTheTrailer) {
  ASSERT_TRUE(start_server());
  EXPECT_THAT(exchange_text(fmt::format(
                  "POST /echo HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: {}\r\n\r\n",
                  std::string(10'000, 'x'))),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpTest, ResponderWorksFromAnotherThread) {
  ASSERT_TRUE(start_server());
  auto response = std::async(std::launch::async, [&] { return send_request("/deferred"); });
  wait_for_deferred_request()({.body = "late"});
  EXPECT_EQ(response.get().value().body, "late");
}

TEST_F(HttpTest, HandlerTimeoutGives504AndTheLateResponseIsDropped) {
  ASSERT_TRUE(start_server({.handler_timeout = 10ms}));
  const auto socket = LoopbackSocket::connect_to(port);
  socket.write_bytes(as_byte_span("GET /deferred HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(as_string_view(socket.read_bytes()), StartsWith("HTTP/1.1 504"));
  wait_for_deferred_request()({.body = "late"});
  socket.write_bytes(as_byte_span("GET /unknown HTTP/1.0\r\n\r\n"));
  EXPECT_THAT(socket.read_to_end(), testing::AllOf(HasSubstr("404"), testing::Not(HasSubstr("late"))));
}

TEST_F(HttpTest, ClosesConnectionWithIncompleteRequest) {
  ASSERT_TRUE(start_server({.io_timeout = 10ms}));
  EXPECT_EQ(exchange_text("GET /echo HT"), "");
}

TEST_F(HttpTest, NewConnectionEvictsTheOldestAtTheLimit) {
  ASSERT_TRUE(start_server({.connection_count_max = 1, .io_timeout = 1h}));
  const auto idle_socket = LoopbackSocket::connect_to(port);
  EXPECT_EQ(send_request("/echo").value().status, 201);
  EXPECT_EQ(idle_socket.read_to_end(), "");
}

TEST_F(HttpTest, FloodFromItsOwnAddressDoesNotEvictAnAuthenticatedRequest) {
  security.check_header = [](const HttpRequest& request) {
    return request.headers.contains("authorization") ? std::nullopt : std::optional(HttpResponse{.status = 401});
  };
  ASSERT_TRUE(start_server({.connection_count_max = 4, .io_timeout = 1h}));
  const auto socket = LoopbackSocket::connect_to(port);
  socket.write_bytes(as_byte_span("GET /deferred HTTP/1.0\r\nAuthorization: Bearer token\r\n\r\n"));
  const HttpResponder respond = wait_for_deferred_request();
  for (std::deque<LoopbackSocket> flood; flood.size() < 10;) {
    flood.push_back(LoopbackSocket::connect_to(port));
    flood.back().write_bytes(as_byte_span("GET /echo HTTP/1.1\r\n\r\n"));
    ASSERT_FALSE(flood.back().read_bytes().empty());
  }
  respond({200, "text/plain", "receipt"});
  EXPECT_THAT(socket.read_to_end(), EndsWith("receipt"));
}

TEST_F(HttpTest, AuthenticatedConnectionsDoNotLockOutANewOne) {
  ASSERT_TRUE(start_server({.connection_count_max = 2, .io_timeout = 1h}));
  for (std::deque<LoopbackSocket> sockets; sockets.size() < 10;) {
    sockets.push_back(LoopbackSocket::connect_to(port));
    sockets.back().write_bytes(as_byte_span("GET /echo HTTP/1.1\r\n\r\n"));
    ASSERT_FALSE(sockets.back().read_bytes().empty());
  }
}

TEST_F(HttpTest, TokenAtTheConnectionLimitIsRefusedAndNoRequestIsEvicted) {
  ASSERT_TRUE(start_server({.connection_count_max = 8, .io_timeout = 1h}));
  std::deque<LoopbackSocket> sockets;
  while (sockets.size() < 7) {
    sockets.push_back(LoopbackSocket::connect_to(port));
    sockets.back().write_bytes(as_byte_span("GET /deferred HTTP/1.0\r\nAuthorization: Bearer a\r\n\r\n"));
    ASSERT_TRUE(
        wait_until([&] { return host.call([&](Host&) { return deferred_responders.size(); }) == sockets.size(); }));
  }
  for (int count = 0; count < 20; ++count) {
    EXPECT_THAT(exchange_text("GET /echo HTTP/1.1\r\nAuthorization: Bearer b\r\n\r\n"),
                testing::AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After: 1"), HasSubstr("overloaded")));
    EXPECT_EQ(send_request("/echo").value().status, 201);
  }
  for (const HttpResponder& respond : host.call([&](Host&) { return deferred_responders; })) respond({.body = "paid"});
  for (const LoopbackSocket& socket : sockets) EXPECT_THAT(socket.read_to_end(), EndsWith("paid"));
}

TEST(HttpConnectionTableTest, EvictsOnlyIdleConnections) {
  HttpConnectionTable table(4);
  std::vector<ConnectionId> evicted_ids;
  const auto add_connection = [&](ConnectionId id, const char* source) {
    table.add_connection(id, source, [&, id] { evicted_ids.push_back(id); });
    return table.try_mark_busy(id) && table.try_authenticate(id);
  };
  for (const ConnectionId id : {1, 2, 3}) ASSERT_TRUE(add_connection(id, "a"));
  EXPECT_FALSE(add_connection(4, "b"));
  // The reserve has one connection, which is busy.
  EXPECT_FALSE(add_connection(5, "c"));
  EXPECT_THAT(evicted_ids, testing::ElementsAre(5));
  table.mark_idle(4);
  table.mark_idle(3);
  table.mark_idle(2);
  EXPECT_FALSE(add_connection(6, "a"));
  table.remove_connection(6);
  EXPECT_TRUE(add_connection(7, "b"));
  EXPECT_THAT(evicted_ids, testing::ElementsAre(5, 4, 3));
  EXPECT_FALSE(table.try_mark_busy(3));
}

TEST(HttpConnectionTableTest, TokenTakesConnectionsOfALargerOneUpToAnEqualShare) {
  HttpConnectionTable table(16);
  std::vector<ConnectionId> evicted_ids;
  std::vector<ConnectionId> preempted_ids;
  ConnectionId next_id = 0;
  const auto add_connection = [&](const char* owner) {
    const ConnectionId id = next_id++;
    table.add_connection(
        id, "source", [&, id] { evicted_ids.push_back(id); }, [&, id] { preempted_ids.push_back(id); });
    const bool is_admitted = table.try_mark_busy(id) && table.try_authenticate(id, owner);
    if (!is_admitted) table.remove_connection(id);
    return is_admitted;
  };
  while (next_id < 14) ASSERT_TRUE(add_connection("a"));
  EXPECT_FALSE(add_connection("a"));
  table.mark_idle(0);
  ASSERT_TRUE(table.try_mark_busy(1));
  EXPECT_TRUE(add_connection("b"));
  EXPECT_TRUE(add_connection("b"));
  // The preempted connection takes half of the reserve until it closes.
  EXPECT_FALSE(add_connection("b"));
  do {
    table.remove_connection(preempted_ids.back());
  } while (add_connection("b"));
  EXPECT_FALSE(add_connection("a"));
  EXPECT_THAT(evicted_ids, testing::ElementsAre(0));
  EXPECT_THAT(preempted_ids, testing::ElementsAre(2, 3, 4, 5, 6, 7));
}

TEST(HttpConnectionTableTest, WaveOfHandshakesRefusesItsNewestButNotAnotherSource) {
  HttpConnectionTable table(8);
  std::vector<ConnectionId> evicted_ids;
  for (ConnectionId id = 0; id < 11; ++id) {
    table.add_connection(id, id < 10 ? "wave" : "other", [&, id] { evicted_ids.push_back(id); });
    table.mark_in_handshake(id);
  }
  EXPECT_THAT(evicted_ids, testing::ElementsAre(8, 9, 0));
}

TEST_F(HttpTest, SendsPartsAsChunksAndKeepsTheConnection) {
  ASSERT_TRUE(start_server());
  const auto socket = LoopbackSocket::connect_to(port);
  socket.write_bytes(as_byte_span("GET /deferred HTTP/1.1\r\n\r\nGET /echo HTTP/1.0\r\n\r\n"));
  const HttpResponder respond = wait_for_deferred_request();
  respond({.on_sent = [=] { respond({.body = "first", .on_sent = [=] { respond({.body = "last"}); }}); }});
  EXPECT_THAT(socket.read_to_end(), HasSubstr("chunked\r\n\r\n5\r\nfirst\r\n4\r\nlast\r\n0\r\n\r\nHTTP/1.1 201"));
}

TEST_F(HttpTest, NextPartWaitsForTheReader) {
  ASSERT_TRUE(start_server());
  const auto socket = LoopbackSocket::connect_to(port);
  socket.write_bytes(as_byte_span("GET /deferred HTTP/1.0\r\n\r\n"));
  const HttpResponder respond = wait_for_deferred_request();
  std::atomic<bool> is_sent = false;
  const std::string body(size_t{40} << 20, 'x');
  respond({.body = body, .on_sent = [&] {
             is_sent = true;
             respond({.body = "end"});
           }});
  EXPECT_EQ(send_request("/echo").value().status, 201);
  EXPECT_FALSE(is_sent);
  EXPECT_TRUE(socket.read_to_end().ends_with("\r\n\r\n" + body + "end"));
}

TEST_F(HttpTest, ClosingTheConnectionCancelsItsRequest) {
  ASSERT_TRUE(start_server());
  for (const size_t unread_size : {0, 40'000}) {
    std::atomic<bool> is_cancelled = false;
    {
      const auto socket = LoopbackSocket::connect_to(port);
      socket.write_bytes(as_byte_span("GET /deferred HTTP/1.1\r\n\r\n" + std::string(unread_size, 'x')));
      const HttpResponder respond = wait_for_deferred_request();
      host.call([&](Host&) {
        EXPECT_FALSE(is_request_cancelled(respond));
        find_cancellation(respond)->on_cancelled = [&] { is_cancelled = true; };
        deferred_responders.clear();
      });
    }
    EXPECT_TRUE(wait_until([&] { return is_cancelled.load(); })) << unread_size;
  }
}

TEST_F(HttpTest, ResumesTlsSessionsAndThoseOfTls13AfterARestart) {
  const CertificateAuthority authority;
  const std::string pem = authority.issue_server_pem({"127.0.0.1"});
  const HttpsContext client_context = create_https_client_context(authority.format_certificate_pem()).value();
  const LoopbackSocket restarted_port = LoopbackSocket::reserve_port();
  for (const LoopbackSocket* server_port : {&port, &restarted_port}) {
    ASSERT_TRUE(host.call([&](Host& running) {
      return running.serve_http(server_port->get_address(), {}, [](const auto&, const auto&) { return false; },
                                {create_https_context(pem, pem).value()});
    }));
  }
  std::shared_ptr<SSL_SESSION> ticket;
  const auto is_resumed_at = [&](const LoopbackSocket& server_port) {
    const auto socket = LoopbackSocket::connect_to(server_port);
    TlsSession session(client_context->native_handle(), /*is_dialler=*/true);
    SSL_set_session(session.get_handle(), ticket.get());
    std::string response;
    const auto send_text = [&] { return session.encrypt(as_byte_span("GET / HTTP/1.0\r\n\r\n")); };
    const auto append_text = [&](ByteSpan text) {
      response += as_string_view(text);
      return Status();
    };
    for (Bytes input; session.decrypt(input, send_text, append_text); input = socket.read_bytes()) {
      socket.write_bytes(std::exchange(session.get_output(), {}));
    }
    EXPECT_THAT(response, StartsWith("HTTP/1.1 404"));
    SSL_shutdown(session.get_handle());
    ticket.reset(SSL_get1_session(session.get_handle()), SSL_SESSION_free);
    return SSL_session_reused(session.get_handle()) == 1;
  };
  for (const int version : {TLS1_3_VERSION, TLS1_2_VERSION}) {
    SSL_CTX_set_max_proto_version(client_context->native_handle(), version);
    ticket.reset();
    EXPECT_FALSE(is_resumed_at(port));
    EXPECT_TRUE(is_resumed_at(port));
    EXPECT_EQ(is_resumed_at(restarted_port), version == TLS1_3_VERSION);
  }
}

TEST_F(HttpTest, BytesOfASlowRequestDoNotExtendItsTimeout) {
  ASSERT_TRUE(start_server({.io_timeout = 100ms}));
  // Neither request reaches a size limit within test_timeout.
  for (const char* prefix : {"GET /echo HTTP/1.1\r\nName: ", "POST /echo HTTP/1.1\r\nContent-Length: 9999\r\n\r\n"}) {
    const auto socket = LoopbackSocket::connect_to(port);
    socket.write_bytes(as_byte_span(std::string_view(prefix)));
    EXPECT_TRUE(wait_until([&] {
      std::this_thread::sleep_for(10ms);
      return !socket.write_bytes(as_byte_span("x"));
    })) << prefix;
  }
}

TEST_F(HttpTest, ClosesConnectionThatDoesNotReadItsResponse) {
  ASSERT_TRUE(start_server({.io_timeout = 2s}));
  const auto socket = LoopbackSocket::connect_to(port);
  socket.write_bytes(as_byte_span("GET /deferred HTTP/1.1\r\n\r\n"));
  wait_for_deferred_request()({200, "text/plain", std::string(size_t{64} << 20, 'x')});
  EXPECT_TRUE(wait_until([&] { return !socket.write_bytes(as_byte_span("x")); }));
}

TEST_F(HttpTest, ErrorsNameTheirCause) {
  EXPECT_EQ(get_error_code(send_http_request("GET", port.get_address(), "", test_timeout)), "url_invalid");
  EXPECT_EQ(get_error_code(send_request("/echo")), "connect_failed");
  ASSERT_TRUE(start_server());
  EXPECT_EQ(get_error_code(send_request("/deferred", "", 20ms)), "timeout");
  EXPECT_EQ(get_error_code(start_server()), "listen_failed");
}

}  // namespace
}  // namespace proofledger
