package io.rangeview.query.parse;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.InputMismatchException;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/**
 * Parses one statement in time linear in its length. A syntax error never quotes a string literal, nor any token of a
 * statement that may hold a password.
 */
public final class StatementParser {
    private static final int MAX_QUOTED_TOKEN_LENGTH = 40;
    private static final int MAX_LISTED_TOKEN_COUNT = 4;

    private StatementParser() {}

    /** Parses {@code text}, or throws {@link QueryException}. Unqualified table names are in {@code clientKeyspace}. */
    public static ParsedStatement parseStatement(String text, @Nullable String clientKeyspace) {
        QueryLimits.checkLimit("the statement length", text.length(), QueryLimits.MAX_STATEMENT_LENGTH);
        CommonTokenStream tokens = new CommonTokenStream(new BoundedLexer(text));
        tokens.fill();
        KeywordResolver.resolveKeywords(tokens.getTokens());
        CqlParser.RootContext root;
        try {
            root = new BoundedParser(tokens).root();
        } catch (ParseCancellationException exception) {
            if (exception.getCause() instanceof RecognitionException cause) {
                throw describeSyntaxError(cause, tokens.getTokens());
            }
            throw exception;
        }
        if (root.unsupportedPrefix() != null) {
            throw QueryException.createUnsupported(getFeatureName(root.unsupportedPrefix()));
        }
        ExpressionBuilder expressions = new ExpressionBuilder(clientKeyspace);
        Statement statement = buildStatement(root.statement().getChild(0), expressions);
        return new ParsedStatement(
                statement, text, tokens.size(), expressions.usesClientKeyspace() ? clientKeyspace : null);
    }

    /** Returns whether {@code text} changes nothing, which its first token decides. It need not be valid. */
    public static boolean isReadOnly(String text) {
        return switch (readFirstTokenType(text)) {
            case CqlLexer.SELECT, CqlLexer.DESC, CqlLexer.DESCRIBE, CqlLexer.LIST -> true;
            default -> false;
        };
    }

    /** Returns whether {@code text} starts with {@code USE}. It need not be valid. */
    public static boolean isUseStatement(String text) {
        return readFirstTokenType(text) == CqlLexer.USE;
    }

    private static int readFirstTokenType(String text) {
        CqlLexer lexer = new CqlLexer(
                new StatementCharStream(text.substring(0, Math.min(text.length(), QueryLimits.MAX_STATEMENT_LENGTH))));
        lexer.removeErrorListeners();
        return lexer.nextToken().getType();
    }

    private static Statement buildStatement(ParseTree tree, ExpressionBuilder expressions) {
        return switch (tree) {
            case CqlParser.SelectContext select -> new ReadStatementBuilder(expressions).buildSelect(select);
            case CqlParser.WriteContext write -> new WriteStatementBuilder(expressions).buildWrite(write);
            case CqlParser.MergeContext merge -> new WriteStatementBuilder(expressions).buildMerge(merge);
            case CqlParser.BatchContext batch -> new WriteStatementBuilder(expressions).buildBatch(batch);
            case CqlParser.UseContext use -> new Statement.Use(NameBuilder.buildIdentifier(use.identifier()));
            case CqlParser.DescribeContext describe -> ReadStatementBuilder.buildDescribe(describe);
            case CqlParser.CreateRoleContext role -> RoleStatementBuilder.buildCreateRole(role);
            case CqlParser.AlterRoleContext role -> RoleStatementBuilder.buildAlterRole(role);
            case CqlParser.DropRoleContext role -> RoleStatementBuilder.buildDropRole(role);
            case CqlParser.ChangeGrantContext grant -> RoleStatementBuilder.buildChangeGrants(grant, expressions);
            case CqlParser.ListRolesContext list -> RoleStatementBuilder.buildListRoles(list);
            default -> new SchemaStatementBuilder(expressions).buildStatement(tree.getChild(0));
        };
    }

    private static String getFeatureName(CqlParser.UnsupportedPrefixContext prefix) {
        return switch (prefix) {
            case CqlParser.FunctionPrefixContext _ -> UnsupportedFeatures.USER_FUNCTIONS;
            case CqlParser.ListPrefixContext _ -> "LIST PERMISSIONS and LIST USERS; use LIST ROLES";
            case CqlParser.ObjectPrefixContext object
            when object.USER() != null -> "USER statements; use CREATE, ALTER or DROP ROLE";
            default -> (prefix.getChild(0).getText() + " " + prefix.getChild(1).getText()).toUpperCase(Locale.ROOT);
        };
    }

    private static QueryException describeSyntaxError(RecognitionException cause, List<Token> tokens) {
        Token token = cause.getOffendingToken();
        String description = "unexpected " + describeToken(token, mayHoldPassword(tokens));
        if (cause instanceof InputMismatchException && cause.getExpectedTokens().size() <= MAX_LISTED_TOKEN_COUNT) {
            StringJoiner expectedTokens = new StringJoiner(" or ", ", expected ", "");
            for (int type : cause.getExpectedTokens().toArray()) {
                expectedTokens.add(type == Token.EOF ? "end of statement" : CqlParser.VOCABULARY.getDisplayName(type));
            }
            description += expectedTokens;
        }
        String previousWord = tokens.get(Math.max(0, token.getTokenIndex() - 1)).getText();
        String feature = UnsupportedFeatures.findSqlFeature(
                previousWord.toUpperCase(Locale.ROOT), token.getText().toUpperCase(Locale.ROOT));
        boolean namesFeature = feature != null && !mayHoldPassword(tokens);
        return createSyntaxError(token, description + (namesFeature ? "; unsupported feature: " + feature : ""));
    }

    private static String describeToken(Token token, boolean isRedacted) {
        if (token.getType() == Token.EOF) {
            return "end of statement";
        }
        if (token.getType() == CqlLexer.STRING) {
            return "string literal";
        }
        String text = token.getText();
        return isRedacted || text.length() > MAX_QUOTED_TOKEN_LENGTH ? "token" : "'" + text + "'";
    }

    private static boolean mayHoldPassword(List<Token> tokens) {
        for (Token token : tokens) {
            int type = token.getType();
            if (type == CqlLexer.ROLE
                    || type == CqlLexer.USER
                    || token.getText().equalsIgnoreCase("password")) {
                return true;
            }
        }
        return false;
    }

    static QueryException createSyntaxError(Token token, String description) {
        String position = "line " + token.getLine() + ":" + (token.getCharPositionInLine() + 1);
        return new QueryException(QueryException.Kind.SYNTAX, position + ": " + description);
    }

    /** Ends at the first invalid character or at the token limit. */
    private static final class BoundedLexer extends CqlLexer {
        private int tokenCount;

        BoundedLexer(String text) {
            super(new StatementCharStream(text));
            removeErrorListeners();
        }

        @Override
        public Token nextToken() {
            Token token = super.nextToken();
            if (token.getType() == INVALID_INPUT) {
                throw createSyntaxError(token, "invalid character, or unterminated string, name or comment");
            }
            QueryLimits.checkLimit("the statement's token count", ++tokenCount, QueryLimits.MAX_TOKEN_COUNT);
            return token;
        }
    }

    /** Ends at the first error or at the nesting limit. */
    private static final class BoundedParser extends CqlParser {
        BoundedParser(TokenStream tokens) {
            super(tokens);
            removeErrorListeners();
            setErrorHandler(new BailErrorStrategy());
            getInterpreter().setPredictionMode(PredictionMode.SLL);
        }

        @Override
        public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
            super.enterRule(context, state, ruleIndex);
            if (ruleIndex == RULE_operand || ruleIndex == RULE_relation || ruleIndex == RULE_type) {
                int depth = 0;
                for (ParserRuleContext ancestor = context; ancestor != null; ancestor = ancestor.getParent()) {
                    depth += ancestor.getRuleIndex() == ruleIndex ? 1 : 0;
                }
                QueryLimits.checkLimit("the nesting depth", depth, QueryLimits.MAX_NESTING_DEPTH);
            }
        }
    }
}
