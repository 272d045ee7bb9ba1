package io.sagaledger.bench.scheme;

import com.fasterxml.jackson.core.JacksonException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.sagaledger.approval.SignatureVerifier;
import io.sagaledger.bench.client.JsonLineReader;
import io.sagaledger.bench.client.MessageType;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.ResultParser;
import io.sagaledger.bench.load.WorkerPool;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The credit approval endpoints of all banks, for the connections of one worker. A post's path names its bank, or is that of other generators' receipts. */
@ChannelHandler.Sharable
final class EndpointHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final int MAX_BODY_BYTES = 2 << 20;

    /** One listener serves all banks. With Netty's 16, posts wait in its backlog and time out, which causes further connections. */
    private static final int MAX_ACCEPTS_PER_TICK = 4_096;

    private static final String DECLINED_SUFFIX =
            "\",\"verdict\":\"declined\",\"reason_code\":\"" + PaymentReference.DECLINE_CODE + "\"}\n";
    private static final Pattern SIGNATURE_TIME = Pattern.compile("t=(\\d{1,18})");
    private static final String PATH_PREFIX = "/banks/";

    private final BankWorker worker;
    private final Map<String, Bank> banksByPath;
    private final String receiptsPath;
    private final Map<Integer, SignatureVerifier> verifiers = new HashMap<>();

    EndpointHandler(BankWorker worker) {
        this.worker = worker;
        receiptsPath = ReceiptSender.getPath(worker.getContext().config().group());
        banksByPath = worker.getContext().config().population().getOwnBanks().stream()
                .collect(Collectors.toMap(EndpointHandler::getPath, bank -> bank));
    }

    static String getPath(Bank bank) {
        return PATH_PREFIX + bank;
    }

    /** Listens on one port, and spreads the connections over {@code workers}. It closes with their event loops. */
    static int startServer(InetSocketAddress address, WorkerPool pool, List<BankWorker> workers) {
        Map<EventLoop, EndpointHandler> handlers = workers.stream()
                .collect(Collectors.toMap(
                        worker -> worker.getLoadWorker().getEventLoop(), EndpointHandler::new, (first, _) -> first));
        Channel server = new ServerBootstrap()
                .group(pool.getEventLoops())
                .channel(NioServerSocketChannel.class)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_TICK))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(MAX_BODY_BYTES),
                                        handlers.get(channel.eventLoop()));
                    }
                })
                .bind(address)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) server.localAddress()).getPort();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest post) throws IOException {
        long nowNanos = System.nanoTime();
        Bank bank = banksByPath.get(post.uri());
        if (post.uri().equals(receiptsPath)) {
            while (post.content().isReadable()) {
                worker.getContext().lines().recordForeignReceipt(ReceiptReport.readFrom(post.content()));
            }
            sendResponse(context, HttpResponseStatus.OK, "");
        } else if (bank == null) {
            sendResponse(context, HttpResponseStatus.NOT_FOUND, "");
        } else if (!hasValidSignature(bank, post)) {
            worker.getContext()
                    .violationLog()
                    .addViolation(
                            "post to bank=%s: expected a valid %s".formatted(bank, SignatureVerifier.HEADER_NAME));
            sendResponse(context, HttpResponseStatus.UNAUTHORIZED, "");
        } else if (worker.isSilent(bank, nowNanos)) {
            ByteBuf body = Unpooled.copiedBuffer(post.content());
            worker.scheduleAnswer(bank, nowNanos, () -> readDelayedPost(context, bank, body));
        } else {
            readPost(context, bank, post.content(), nowNanos);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Socket errors are expected under faults.
        if (cause instanceof JacksonException) {
            worker.getContext().violationLog().addViolation("a node posted an invalid line: " + cause);
        }
        var _ = context.close();
    }

    /** Uses the post's own time, because a post can wait in the socket of a generator that is behind. */
    private boolean hasValidSignature(Bank bank, FullHttpRequest post) {
        String header = post.headers().get(SignatureVerifier.HEADER_NAME, "");
        Matcher time = SIGNATURE_TIME.matcher(header);
        return time.lookingAt()
                && verifiers
                        .computeIfAbsent(
                                bank.index(),
                                _ -> new SignatureVerifier(
                                        worker.getContext().getCredentials(bank).signingSecret()))
                        .isValid(header, ByteBufUtil.getBytes(post.content()), Long.parseLong(time.group(1)));
    }

    /** After its silence, a bank reads the posts that the nodes have not abandoned. */
    private void readDelayedPost(ChannelHandlerContext context, Bank bank, ByteBuf body) {
        try {
            if (context.channel().isActive()) {
                readPost(context, bank, body, System.nanoTime());
            }
        } catch (IOException exception) {
            exceptionCaught(context, exception);
        }
    }

    /** All new requests of a post get one delay. The response waits for the latest due time, so one with only notices is sent at once. */
    private void readPost(ChannelHandlerContext context, Bank bank, ByteBuf body, long nowNanos) throws IOException {
        long delayNanos = BankWorker.drawDelayNanos(worker.getRandom());
        long dueNanos = nowNanos;
        var verdicts = new StringBuilder();
        var reader = new JsonLineReader();
        reader.appendBytes(body);
        reader.endLine();
        while (reader.hasNextLine()) {
            var message = new Result();
            ResultParser.readBody(reader, message);
            PaymentReference reference = worker.getContext().lines().checkMessage(bank, message, nowNanos);
            if (reference != null && message.type == MessageType.APPROVE_CREDIT) {
                dueNanos = Math.max(
                        dueNanos,
                        worker.getContext()
                                .lines()
                                .decidePostedRequest(reference, message, nowNanos, delayNanos)
                                .dueNanos());
                verdicts.append("{\"transfer_id\":\"")
                        .append(message.transferId)
                        .append(reference.isDeclined() ? DECLINED_SUFFIX : "\",\"verdict\":\"approved\"}\n");
            }
        }
        worker.scheduleAnswer(bank, dueNanos, () -> sendResponse(context, HttpResponseStatus.OK, verdicts));
    }

    private static void sendResponse(ChannelHandlerContext context, HttpResponseStatus status, CharSequence body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, ByteBufUtil.writeAscii(context.alloc(), body));
        HttpUtil.setContentLength(response, body.length());
        var _ = context.writeAndFlush(response);
    }
}
